#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A reader has departed, and its link is down. Its peer, which has written 2 MB and closed, exits just then. Its kernel has
the rest to deliver, but the reader is reset.

`control`: the server's VM has no --pid.
"""

import time

from rig.hosts import CONTROL, Host, Vm, run
from scenarios.ports import WHOLE, deliver_after_exit


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add(pid=not CONTROL)
    deliver_after_exit(client, server, "10.0.0.2", 0.06)
    one.nw("vm depart client"), client.plug(False), time.sleep(0.3)
    server.process.kill(), time.sleep(1.7)
    client.move_link(two), client.arrive(), one.nw("vm remove client")
    end = client("outcome('c', 30)")
    print(f"expected: {WHOLE}; came:", end and end[0])
    return bool(end) and end[0] == WHOLE


run(case)
