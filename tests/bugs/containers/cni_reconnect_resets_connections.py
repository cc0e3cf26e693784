#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
# Needs: quiet
"""`podman network disconnect`, and at once `connect` with the same address, keep a container's connections on plain
TCP. With the plugin chained they are reset.

`control` leaves the plugin out.
"""

import cni_network_reload_resets_connections as reload
from rig.box import main, run


def reconnect():
    run("podman", "network", "disconnect", "shop", "server")
    run("podman", "network", "connect", "--ip=10.31.0.2", "shop", "server")
    client = run("podman", "inspect", "--format={{.State.Pid}}", "client").stdout.strip()
    run("nsenter", "--net", f"--target={client}", "ip", "neighbour", "flush", "all")  # the link is a new one


main(lambda host: reload.case(host, change=reconnect))
