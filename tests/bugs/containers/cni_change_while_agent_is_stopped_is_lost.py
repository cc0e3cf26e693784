#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""The agent is stopped for a moment, as in `systemctl restart nearwire` or a rollout, and meanwhile a running
container is disconnected from its CNI network. The restarted agent restores the VM from state.json although its enrolment has
gone, and keeps it and its address even after the container is removed (K17). The next container there is refused, and when
that is killed its partner's read never ends (F1).

With the argument `add` a container is connected to a second network instead. K16 says that an agent which starts later learns
of that, but Host::admit_waiting_containers skips each enrolment whose VM is known, so the address is never registered.

`control` (before `add`) leaves the agent running.
"""

import json
import sys
import time
from pathlib import Path

from rig.box import CONTROL, PYTHON, main, run, until
from scenarios.traffic import READER, SENDER


def case(host):
    for number, name in (31, "one"), (32, "two"):
        ipam = {"type": "host-local", "ranges": [[{"subnet": f"10.{number}.0.0/24"}]]}
        bridge = {"type": "bridge", "bridge": name, "isGateway": True, "ipam": ipam, "capabilities": {"ips": True}}
        plugins = [bridge, {"type": "nearwire", "tenant": "shop"}]
        Path(f"/etc/cni/net.d/{name}.conflist").write_text(
            json.dumps({"cniVersion": "0.4.0", "name": name, "plugins": plugins})
        )
    host.use_podman("cni")
    host.start_agent()
    deletes = "add" not in sys.argv
    if deletes:
        host.podman_run("-d", "--name=old", "--network=two", "--ip=10.32.0.10", command=["sleep", "600"])
    else:
        host.podman_run("-d", "--name=sender", "--network=one", command=[*PYTHON, SENDER])
    if not CONTROL:
        host.stop_agent()
    run("podman", "network", *(["disconnect", "two", "old"] if deletes else ["connect", "--ip=10.32.0.10", "two", "sender"]))
    if not CONTROL:
        host.start_agent()
    if deletes:
        run("podman", "rm", "-f", "-t0", "old")
        host.podman_run("-d", "--name=sender", "--network=two", "--ip=10.32.0.10", command=[*PYTHON, SENDER])
    host.podman_run("-d", "--name=reader", "--network=two", command=[*PYTHON, READER, "10.32.0.10"])
    host.await_log("reader", "connected")
    time.sleep(2)
    print("registered:", host.vms())
    if not deletes:
        print("expected: sender has 10.32.0.10")
        return "10.32.0.10" in host.vms()["sender"]
    run("podman", "kill", "sender")
    began = time.monotonic()
    ended = until(lambda: "ended" in host.logs("reader"), "", 15, fatal=False)
    print("expected: an error, after the bytes that had arrived")
    print(f"came after {time.monotonic() - began:.1f} s:", host.logs("reader").splitlines()[-1] if ended else "nothing")
    return bool(ended)


main(case)
