#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A VM's link carries 1 Mbit/s, behind a queue that loses nothing. Its server writes to 30 readers, closes and exits.
The VM's answers to pings then wait behind its bytes for seconds, and the readers must get them all.

`control`: the server's VM has no --pid.
"""

import time

from rig.hosts import CONTROL, Host, Vm, run
from scenarios.ports import READER

SIZE, READERS = 50000, 30


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2")
    server.process = server.program
    server.add(pid=not CONTROL)
    server("S.update(l=socket.create_server(('', 7000)))"), client(READER)
    for key in range(READERS):
        client(f"S[{key}] = socket.create_connection(('10.0.0.2', 7000))\nbackground({key}, lambda: read({key}, 0))")
        server(f"S[{key}] = S['l'].accept()[0]\nS[{key}].setsockopt(1, 32, 1 << 20)")
    server.sh("tc qdisc add dev eth0 root tbf rate 1mbit burst 16kb limit 8mb")
    server(f"for key in range({READERS}):\n    S[key].sendall(bytes({SIZE})), S[key].close()")
    time.sleep(1)
    server.program.stdin.close(), server.program.wait()
    ends = [(client(f"outcome({key}, 60)") or ["blocked"])[0] for key in range(READERS)]
    cut = [end for end in ends if end != f"{SIZE} bytes and EOF"]
    print(f"expected: {READERS} whole streams; came: {len(cut)} cut short, such as {cut[:3]}")
    return not cut


run(case)
