#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""A server exits with only its FIN left to send, while its reader is off its bridge for 3 s. Its host's first pings get no
answer. The reader must get an end of file.

`control`: the server's VM has no --pid.
"""

import time

from rig.hosts import CONTROL, Host, Vm, run, sh
from scenarios.ports import READER, lose_pings


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add(pid=not CONTROL)
    server("S.update(l=socket.create_server(('', 7000)))")
    client(READER + "S['c'] = socket.create_connection(('10.0.0.2', 7000)); background('c', lambda: read('c', 0))")
    server("S.update(c=S['l'].accept()[0])")
    lose_pings(server, 3)
    sh(f"ip -n {one.ns} link set {client.link} nomaster")
    server.program.stdin.close(), server.program.wait()
    server.process.kill()
    time.sleep(3)
    sh(f"ip -n {one.ns} link set {client.link} master hub0")
    end = client("outcome('c', 30)")
    print("expected: 0 bytes and EOF; came:", end and end[0])
    return bool(end) and end[0] == "0 bytes and EOF"


run(case)
