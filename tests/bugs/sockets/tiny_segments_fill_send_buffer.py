#!/usr/bin/python3
# Status: fixed
"""Two ends each send a byte and then read one, 200 times, on each of 400 new connections. Now and then one direction stays
on TCP, and the other's ring acknowledges nothing. No send may be refused.

`control` has ten connections.
"""

import os
import socket

from rig.pair import CONTROL, End, connect, run

BATCH = 10


def converse(begin):
    refused = 0
    for _ in range(BATCH):
        if os.fork() == 0:
            c, was_refused = begin(), False
            c.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for _ in range(200):
                try:
                    c.send(b"x", socket.MSG_DONTWAIT)
                except BlockingIOError:
                    was_refused = c.send(b"x")
                c.recv(1)
            os._exit(was_refused)
        refused += os.wait()[1] != 0
    return refused


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    port = server("listener = socket.create_server(('', 0))\nlistener.getsockname()[1]")
    refused = 0
    for _ in range(1 if CONTROL else 40):
        server.tell("converse(lambda: listener.accept()[0])")
        refused += client(f"converse(lambda: socket.create_connection((c.getpeername()[0], {port})))") + server.hear()
    print(refused, "ends were refused a send")
    return refused != 0


run(main)
