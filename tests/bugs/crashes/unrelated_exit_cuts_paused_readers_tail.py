#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A container behind a published port exits, and its kernel delivers 2 MB to a slow reader with the default tenant. The reader
is paused for 3 s, and another container of the server's host ends meanwhile. The stream is cut short.

`control`: no other container ends.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, run
from scenarios.ports import WHOLE, deliver_after_exit, jobs, publish


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "192.0.2.101").add(OWN), Vm("server", two, "172.17.0.2")
    server.process = server.program
    server.add("--tenant host-other"), publish(two, server)
    [job] = jobs(two, 1)
    deliver_after_exit(client, server, "192.0.2.2", 0.06)
    time.sleep(1.5)
    client.plug(False), time.sleep(0.3)
    if not CONTROL:
        job.terminate()
    time.sleep(2.7), client.plug(True)
    end = client("outcome('c', 30)")
    print(f"expected: {WHOLE}; came:", end and end[0])
    return bool(end) and end[0] == WHOLE


run(case)
