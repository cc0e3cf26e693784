#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""A container under nearwire-runc starts on two networks, and only one of them chains the plugin. The plugin enrols first, and
the runtime's enrolment then brings no address. So the container is not "registered with the addresses that it has when it starts" (K8):
the other network stays on TCP, and a partner there never hears of its crash (F1). That partner is in the same tenant.

`control` leaves the plugin out.
"""

import json
import time
from pathlib import Path

from rig.box import CONTROL, PYTHON, main, run, until
from scenarios.traffic import READER, SENDER


def case(host):
    for number, name in (31, "one"), (32, "two"):
        ipam = {"type": "host-local", "ranges": [[{"subnet": f"10.{number}.0.0/24"}]]}
        plugins = [{"type": "bridge", "bridge": name, "isGateway": True, "ipam": ipam}]
        plugins += [{"type": "nearwire", "tenant": "shop"}] * (name == "one" and not CONTROL)
        Path(f"/etc/cni/net.d/{name}.conflist").write_text(json.dumps({"cniVersion": "0.4.0", "name": name, "plugins": plugins}))
    host.use_podman("cni")
    host.start_agent()
    tenant = "--annotation=nearwire/tenant=shop"
    host.podman_run("-d", "--name=sender", tenant, "--network=one,two", command=[*PYTHON, SENDER])
    host.podman_run("-d", "--name=reader", tenant, "--network=two", command=[*PYTHON, READER, "10.32.0.2"])
    host.await_log("reader", "connected")
    time.sleep(1)
    print("registered:", host.vms())
    run("podman", "kill", "sender")
    began = time.monotonic()
    ended = until(lambda: "ended" in host.logs("reader"), "", 15, fatal=False)
    print("expected: an error, after the bytes that had arrived")
    print(f"came after {time.monotonic() - began:.1f} s:", host.logs("reader").splitlines()[-1] if ended else "nothing")
    return bool(ended)


main(case)
