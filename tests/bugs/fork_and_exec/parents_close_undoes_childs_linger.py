#!/usr/bin/python3
# Status: fixed
"""A server forks, and its child asks for a reset on close, to show that its answer is cut short. The parent closes its copy,
and then the child does. The client must read a reset, and no clean end.

In `control` the parent closes first.
"""

import os
import socket
import struct

from rig.pair import CONTROL, End, connect, run


def fork_aborter(c):
    ours, theirs = socket.socketpair()
    if os.fork() == 0:
        theirs.recv(1)
        c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        c.send(b"half"), theirs.send(b"."), theirs.recv(1)
        c.close(), os._exit(0)
    return ours


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    server("child = fork_aborter(c)\n0")
    CONTROL and server("c.close()")
    server("child.send(b'.'), child.recv(1), c.close(), child.send(b'.')\nos.wait()")
    print("the client reads to", end := client("drain(c)"))
    return end == "EOF"


run(main)
