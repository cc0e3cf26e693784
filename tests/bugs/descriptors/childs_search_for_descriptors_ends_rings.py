#!/usr/bin/python3
# Status: fixed
"""An epoll server forks. The child polls every descriptor for no events and closes those that are open, as HAProxy's does for an
external check. Each connection that had unread ring bytes stays on TCP for good.

`control` leaves the poll out.
"""

import os
import select

from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from scenarios.served import returns_to_rings


def fork_and_search(polls):
    if child := os.fork():
        return os.waitpid(child, 0)[1]
    search = select.poll()
    for descriptor in range(3, 64 if polls else 0):
        search.register(descriptor, 0)
    search.poll(0), os.closerange(3, 64), os._exit(0)


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    b("e = select.epoll(); e.register(c, select.EPOLLIN)\n0")
    if not returns_to_rings(a, b):
        raise RuntimeError("not on rings")
    a("c.send(b'request')")
    need_ring_bytes(b)
    b(f"fork_and_search({not CONTROL})")
    return not (b("c.recv(9)") == 7 and returns_to_rings(a, b))


run(main)
