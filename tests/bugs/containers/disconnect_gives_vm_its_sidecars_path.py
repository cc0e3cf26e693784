#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""With the CNI plugin, db loses a second network while a sidecar runs, and the sidecar then ends. The agent never was away.
db departs, and `vm arrive db` must call that off. `reload`: a reload must leave it departed.
`control`: the sidecar ends before the disconnect."""
import json
import sys
import time
from pathlib import Path

from rig.box import CONTROL, NEARWIRE, main, run
from scenarios.tenants import podman_network


def case(host):
    host.use_podman("cni")
    host.start_agent()
    for number, name in (1, "a"), (2, "b"):
        podman_network(name, number)
        network = json.loads((file := Path(f"/etc/cni/net.d/{name}.conflist")).read_text())
        network["plugins"][1]["tenant"] = "shop"
        file.write_text(json.dumps(network))
    host.podman_run("-d", "--name=db", "--network=a", command=["sleep", "600"])
    run("podman", "network", "connect", "b", "db")
    host.podman_run("-d", "--name=logger", "--network=container:db", command=["sleep", "600"])
    CONTROL and run("podman", "stop", "-t0", "logger")
    run("podman", "network", "disconnect", "b", "db")
    time.sleep(2.5)
    run("podman", "stop", "-t0", "logger")
    run(NEARWIRE, "vm", "depart", "db")
    print(run(NEARWIRE, *("agent", "reload") if "reload" in sys.argv else ("vm", "arrive", "db"), check=False).stderr, end="")
    expected, came = ["departed" if "reload" in sys.argv else "present"], [vm["state"] for vm in host.ask("vm", "list")]
    print("expected:", expected, "\ncame:    ", came)
    return came == expected


main(case, seconds=400)
