#!/usr/bin/python3
# Status: open
# Fault: If a VM has ended and its kernel is still delivering closed sockets' bytes, a cut of its own link for 2 s resets their readers.
# Harm: bytes
# Rank: 62
# Why: Until the link returns, this looks the same as a crash, whose errors are due within 2 s.
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A server writes 2 MB, closes and exits. Its VM is then off the network for 4 s, and plain TCP would deliver the rest.

`control`: the VM has no --pid.
"""

import time

from rig.hosts import CONTROL, Host, Vm, run, sh
from scenarios.ports import READER, WHOLE


def case():
    one = Host(1, peers=())
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2")
    server.process = server.program
    server.add(pid=not CONTROL)
    server("S.update(l=socket.create_server(('', 7000)))")
    client(READER + "S['c'] = socket.create_connection(('10.0.0.2', 7000))")
    server("c = S['l'].accept()[0]; c.setsockopt(1, 32, 4 << 20); c.sendall(bytes(2000000)); c.close()\n")
    server.program.stdin.close(), server.program.wait()
    time.sleep(1)
    sh(f"ip -n {one.ns} link set {server.link} nomaster")
    client("background('c', lambda: read('c', 0))")
    time.sleep(4)
    sh(f"ip -n {one.ns} link set {server.link} master hub0")
    end = client("outcome('c', 60)")
    print(f"expected: {WHOLE}; came:", end and end[0])
    return bool(end) and end[0] == WHOLE


run(case)
