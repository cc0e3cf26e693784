#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""Two readers are paused, with their links down and no `vm depart`. Their peer writes 2 MB to each, closes and exits. Its
kernel has the rest to deliver, but the readers are reset. A third lacks only the FIN, and gets an error in its place.

`control`: the server's VM has no --pid.
"""

import time

from rig.hosts import CONTROL, Host, Vm, run
from scenarios.ports import READER, WHOLE


def case():
    one, two = Host(1), Host(2)
    server = Vm("server", two, "10.0.0.2")
    server.process = server.program
    server.add(pid=not CONTROL)
    readers = [Vm(f"reader{n}", host, f"10.0.0.1{n}").add() for n, host in enumerate((one, two, one))]
    server("S.update(l=socket.create_server(('', 7000)), all=[])")
    for reader in readers:
        reader(READER + "S['c'] = socket.create_connection(('10.0.0.2', 7000))")
        server("c = S['l'].accept()[0]; c.setsockopt(1, 32, 4 << 20); S['all'].append(c)\n")
        reader("background('c', lambda: read('c', 0))")
    server("S['all'][2].sendall(bytes(2000000))")
    time.sleep(0.5)
    for reader in readers:
        reader.plug(False)
    server("for c in S['all'][:2]: c.sendall(bytes(2000000))\nfor c in S['all']: c.close()")
    server.program.stdin.close(), server.program.wait()
    time.sleep(2.5)
    for reader in readers:
        reader.plug(True)
    ends = [(reader("outcome('c', 30)") or [None])[0] for reader in readers]
    print(f"expected: {WHOLE} each; came:", ends)
    return ends == [WHOLE] * 3


run(case)
