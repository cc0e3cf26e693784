#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""A server exits, and its kernel delivers 2 MB to a slow reader. The reader's VM migrates, with a blackout of 2 s in which
its link keeps its carrier. The stream is cut short.

`control`: the server's VM has no --pid.
"""

import time

from rig.hosts import CONTROL, Host, Vm, run, sh
from scenarios.ports import WHOLE, deliver_after_exit


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2")
    server.process = server.program
    server.add(pid=not CONTROL)
    deliver_after_exit(client, server, "10.0.0.2", 0.06)
    time.sleep(1.5)
    one.nw("vm depart client")
    sh(f"ip -n {one.ns} link set {client.link} nomaster")
    time.sleep(2)
    client.move_link(two), client.arrive(), one.nw("vm remove client")
    end = client("outcome('c', 30)")
    print(f"expected: {WHOLE}; came:", end and end[0])
    return bool(end) and end[0] == WHOLE


run(case)
