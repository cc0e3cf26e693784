#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""`podman network reload`, which operators run after each reload of the firewall, keeps a container's
address and its connections. With the CNI plugin chained, the connections to that running container are
reset.

`control` leaves the plugin out.
"""

import json
import time
from pathlib import Path

from rig.box import CONTROL, PYTHON, main, run
from scenarios.traffic import ASK_TWICE, ECHO_ONE


def case(host, first_plugins=(), change=lambda: run("podman", "network", "reload", "server")):
    ipam = {"type": "host-local", "ranges": [[{"subnet": "10.31.0.0/24"}]]}
    plugins = [
        {"type": "bridge", "bridge": "shop", "isGateway": True, "ipam": ipam, "capabilities": {"ips": True}}
    ]
    plugins += [{"type": "tuning"}] + [{"type": "nearwire"}] * (not CONTROL)
    Path("/etc/cni/net.d/shop.conflist").write_text(
        json.dumps({"cniVersion": "0.4.0", "name": "shop", "plugins": [*first_plugins, *plugins]})
    )
    host.use_podman("cni")
    host.start_agent()
    host.podman_run("-d", "--name=server", "--network=shop", command=[*PYTHON, ECHO_ONE])
    host.podman_run("-d", "--name=client", "--network=shop", command=[*PYTHON, ASK_TWICE, "10.31.0.2"])
    host.await_log("client", "first")
    (host.shared / "reloading").touch()
    change()
    time.sleep(2)
    print("registered:", host.vms())
    (host.shared / "go").touch()
    host.await_log("client", "second")
    answer = host.logs("client").splitlines()[-1]
    print("expected: second: b'two'\ncame:    ", answer)
    return answer == "second: b'two'"


if __name__ == "__main__":
    main(case)
