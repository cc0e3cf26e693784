#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A container is killed while it streams to a client with the default tenant, and its link is removed 0.3 s later, as an
engine does. Its kernel has sent something after the death, so the socket is never asked, and the reader hangs.

`control`: both have one named tenant.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, run, sh
from scenarios.ports import READER


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add("--tenant t" if CONTROL else OWN), Vm("server", two, "10.0.0.2")
    server.process = server.program
    server.add("--tenant t")
    server("S.update(l=socket.create_server(('', 7000)))")
    client(READER + "S['c'] = socket.create_connection(('10.0.0.2', 7000)); background('c', lambda: read('c', 0.01))")
    server("c = S['l'].accept()[0]; c.setsockopt(1, 32, 16 << 20); background('w', lambda: c.sendall(bytes(100000000)))\n")
    time.sleep(2)
    server.program.kill(), server.program.wait()
    time.sleep(0.3)
    sh(f"ip -n {two.ns} link del {server.link}")
    end = client("outcome('c', 15)")
    print("expected: ECONNRESET once what had arrived is read; came:", end and end[0])
    return bool(end) and "ECONNRESET" in end[0]


run(case)
