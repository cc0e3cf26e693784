#!/usr/bin/python3
# Status: fixed
# Ringless: Its connections must behave so on either path, and it does not wait for rings.
"""A container on two networks is departing when it is disconnected from one, and its departure is then called off. Its
partner on that network gets no error.

`control` leaves the departure out.
"""

import json
import time
from pathlib import Path

from rig.box import CONTROL, NEARWIRE, PYTHON, main, run, until
from scenarios.traffic import READER, SENDER


def case(host):
    for number, name in (31, "one"), (32, "two"):
        ipam = {"type": "host-local", "subnet": f"10.{number}.0.0/24"}
        plugins = [{"type": "bridge", "bridge": name, "ipam": ipam}, {"type": "nearwire", "tenant": "shop"}]
        network = {"cniVersion": "0.4.0", "name": name, "plugins": plugins}
        Path(f"/etc/cni/net.d/{name}.conflist").write_text(json.dumps(network))
    host.use_podman("cni")
    host.start_agent()
    host.podman_run("-d", "--name=sender", "--network=one,two", command=[*PYTHON, SENDER])
    host.podman_run("-d", "--name=reader", "--network=two", command=[*PYTHON, READER, "10.32.0.2"])
    host.await_log("reader", "connected")
    CONTROL or run(NEARWIRE, "vm", "depart", "sender")
    run("podman", "network", "disconnect", "two", "sender")
    until(lambda: "10.32.0.2" not in host.vms().get("sender", []), "the DEL")
    time.sleep(1)
    CONTROL or run(NEARWIRE, "vm", "arrive", "sender")
    ended = until(lambda: "ended" in host.logs("reader"), "", 15, fatal=False)
    print("expected: an error\ncame:    ", host.logs("reader").splitlines()[-1] if ended else "nothing")
    return bool(ended)


main(case)
