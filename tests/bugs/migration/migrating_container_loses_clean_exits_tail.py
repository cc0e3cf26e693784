#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""A container with the default tenant is in its blackout, with a carrier. Its server exits on 2 MB that it has yet to
deliver. They must all come after the arrival.

`control`: the server's VM has no --pid.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, run, sh
from scenarios.ports import WHOLE, deliver_after_exit


def case():
    one, two = Host(1), Host(2)
    client = Vm("client", one, "10.0.0.1").add(OWN)
    server = Vm("server", two, "10.0.0.2").add("--tenant other", pid=not CONTROL)
    deliver_after_exit(client, server, "10.0.0.2", 0.03)
    one.nw("vm depart client")
    sh(f"ip -n {one.ns} link set {client.link} nomaster")
    server.process.kill()
    time.sleep(2)
    sh(f"ip -n {one.ns} link set {client.link} master hub0")
    one.nw("vm arrive client")
    end = client("outcome('c', 60)")
    print(f"expected: {WHOLE}; came:", end and end[0])
    return bool(end) and end[0] == WHOLE


run(case)
