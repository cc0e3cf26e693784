#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a change of the installation does to agents and programs, which needs no ring.
# Needs: release-0.4.0
"""A container with the default tenant is in its blackout, with a carrier. Its server exits on 2 MB that it has yet to
deliver. The server's host runs 0.4.0, which never says that a dead kernel delivers.

`control`: both hosts run this release.
"""

import os
import time

from rig import hosts
from rig.hosts import CONTROL, OWN, Host, Vm, run, sh
from scenarios.ports import WHOLE, deliver_after_exit


def case():
    one, new = Host(1), hosts.NW
    hosts.NW = new if CONTROL else os.environ["OLD"]
    server = Vm("server", Host(2), "10.0.0.2").add("--tenant other")
    hosts.NW = new
    client = Vm("client", one, "10.0.0.1").add(OWN)
    time.sleep(1)
    deliver_after_exit(client, server, "10.0.0.2", 0.03)
    one.nw("vm depart client")
    sh(f"ip -n {one.ns} link set {client.link} nomaster")
    server.process.kill()
    time.sleep(3)
    sh(f"ip -n {one.ns} link set {client.link} master hub0")
    one.nw("vm arrive client")
    end = client("outcome('c', 60)")
    print(f"expected: {WHOLE}; came:", end and end[0])
    return bool(end) and end[0] == WHOLE


run(case)
