#!/usr/bin/python3
# Status: fixed
"""A server with blocking reads forks a child that stays idle, returns to rings, and closes the connection. It has no
epoll set of its own. None of the guest's may still have the socket, since CRIU refuses a registration whose descriptor
has gone.

In `control` the server does not fork.
"""

import os
from pathlib import Path

from rig.commands import until
from rig.pair import CONTROL, PLAIN, End, connect, run, warm, warm_onto_rings


def fork_sleeper():
    told, tell = os.pipe()
    if os.fork() == 0:
        os.close(tell)
        os.read(told, 1)
        os._exit(0)


def is_registered(pid, inode):
    for info in Path(f"/proc/{pid}/fdinfo").iterdir():
        try:
            if f" ino:{inode:x} " in info.read_text():
                return True
        except FileNotFoundError:
            pass
    return False


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    warm(server, client, 2000)
    if not CONTROL:
        server("fork_sleeper()")
    warm_onto_rings(server, client)
    inode = server("os.fstat(c.fileno()).st_ino")
    server.tell("c.recv(1)")
    until(lambda: PLAIN or is_registered(server.p.pid, inode), 15, "a sleep on the ring")
    client("c.send(b'x')")
    server.hear()
    server("c.close()")
    return is_registered(server.p.pid, inode)


run(main)
