#!/usr/bin/python3
# Status: fixed
"""A slow reader that has set SO_RCVBUF forks, and the child reads slowly too. Each lends the buffer room. Once the parent has
caught up, the buffer must have the program's size again.

`control` does not fork.
"""

import os
import socket
import time

from rig.pair import CONTROL, End, run
from scenarios.backlogs import connect_with_full_ring

BUFFER = 60000


def read_slowly(c):
    for _ in range(10):
        c.recv(30000), time.sleep(0.06)


def size_after_reading(c):
    read_slowly(c)
    if not CONTROL:
        if os.fork() == 0:
            read_slowly(c), os._exit(0)
        os.wait()
    while c.recv(65536)[-1:] != b"!":
        pass
    time.sleep(0.1), c.send(b"?"), c.recv(1)
    return c.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)


def main():
    client, server = End("vm0"), End("vm1")
    connect_with_full_ring(client, server)
    client(f"c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, {BUFFER})")
    server.tell("c.sendall(bytes(4 << 20) + b'!')\nc.send(c.recv(1))")
    size = client("size_after_reading(c)")
    print("the buffer's size is", size)
    return size != 2 * BUFFER


run(main)
