#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A server has written 2 MB to each of two readers that are not reading yet, and exits. A queue of 0.5 s stands in front of
its host, or of theirs. The readers are reset before the answers of its kernel can come.

`control`: the server's VM has no --pid.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run
from scenarios.ports import READER, WHOLE


def case():
    one, two, three = Host(1), Host(2), Host(3)
    pairs = []
    for n, (readers_host, servers_host) in enumerate(((one, two), (two, three))):
        client, server = Vm(f"client{n}", readers_host, f"10.0.0.3{n}").add(), Vm(f"server{n}", servers_host, f"10.0.0.4{n}")
        server.process = server.program
        server.add(pid=not CONTROL)
        server("S.update(l=socket.create_server(('', 7000)))")
        for key in "ab":
            client(READER + f"S['{key}'] = socket.create_connection(('{server.addresses[0]}', 7000))")
            server("c = S['l'].accept()[0]; c.setsockopt(1, 32, 4 << 20); c.sendall(bytes(2000000)); c.close()\n")
        pairs.append((client, server))
    sink, source = Vm("sink", two, "10.0.0.10").add(), Vm("source", one, "10.0.0.20").add()
    need(two.keep_queue(sink, source, 0.5) > 0.3, "the queue is too short")
    for _, server in pairs:
        server.program.stdin.close(), server.program.wait()
    time.sleep(3)
    source.program.kill(), sink.program.kill()
    ends = [client(f"read('{key}', 0)") for client, _ in pairs for key in "ab"]
    print(f"expected: {WHOLE} each; came:", ends)
    return ends == [WHOLE] * 4


run(case)
