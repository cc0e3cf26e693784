#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the kernel's connections, which needs no ring.
"""A client has idle connections through a departure that is called off, with no CRIU. On each it shuts down for writing
while another thread reads, and the server closes at that end of file. On some an outside program makes the shutdown.
`control` has no departure.
"""

import os
from collections import Counter

from rig.hosts import CONTROL, Host, Vm, run

CLIENT = """
import os, subprocess
SHUT = [sys.executable, '-S', '-c', 'import _socket, os; _socket.socket(fileno=0).shutdown(1); os._exit(0)']
def end(k, is_outside):
    if is_outside: subprocess.run(SHUT, stdin=S[k], env={})
    block(k)
    time.sleep(0.01)
    def shut():
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))  # as if it were preempted
        S[k].shutdown(socket.SHUT_WR)
    if not is_outside: background(None, shut)
    return outcome(k, 20)[0]
for k in range(40): S[k] = socket.create_connection(('10.0.0.2', 7000))
"""
SERVER = """
l = socket.create_server(('', 7000))
def finish(c): c.setsockopt(6, socket.TCP_QUICKACK, 0), c.recv(1), c.close()
def loop():
    while True: background(None, lambda c=l.accept()[0]: finish(c))
background(None, loop)
"""


def case():
    host = Host(1, peers=())
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
    client, server = Vm("client", host, "10.0.0.1").add(), Vm("server", host, "10.0.0.2").add()
    server(SERVER), client(CLIENT)
    CONTROL or (host.nw("vm depart client"), host.nw("vm arrive client"))
    ends = Counter(("outside" if k < 10 else "thread", client(f"end({k}, {k < 10})")) for k in range(40))
    print(dict(ends))
    return all(end == "EOF" for _, end in ends)


run(case)
