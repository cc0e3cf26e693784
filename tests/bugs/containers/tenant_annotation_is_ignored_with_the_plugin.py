#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""Two containers name different tenants with nearwire/tenant, on a CNI network that chains the plugin. The plugin's
enrolment comes first, and Enrolments::enrol drops the runtime's tenant with no word. They share memory (K7, T6).

`control` leaves the plugin out.
"""

import json
import time
from pathlib import Path

from rig.box import CONTROL, PYTHON, main
from scenarios.traffic import ASK, ECHO


def case(host):
    ipam = {"type": "host-local", "ranges": [[{"subnet": "10.31.0.0/24"}]]}
    plugins = [{"type": "bridge", "bridge": "shop", "isGateway": True, "ipam": ipam}]
    plugins += [{"type": "nearwire"}] * (not CONTROL)
    Path("/etc/cni/net.d/shop.conflist").write_text(json.dumps({"cniVersion": "0.4.0", "name": "shop", "plugins": plugins}))
    host.use_podman("cni")
    host.start_agent()
    for name, program in ("red", [ECHO]), ("blue", [ASK, "10.31.0.2", "count"]):
        done = host.podman_run("-d", f"--name={name}", "--network=shop", f"--annotation=nearwire/tenant={name}", command=[*PYTHON, *program])
        print(name, "said", repr(done.stderr))
    host.await_log("blue", "connected")
    time.sleep(2)
    print("tenants:", {vm["name"]: vm["tenant"] for vm in host.ask("vm", "list")})
    print("expected: 0 bytes on rings\ncame:    ", host.ring_bytes("blue"))
    return host.ring_bytes("blue") == 0


main(case)
