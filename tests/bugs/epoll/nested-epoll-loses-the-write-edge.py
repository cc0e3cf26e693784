#!/usr/bin/python3
# Status: fixed
"""A loop whose epoll set is nested, edge-triggered, in another set never hears that its socket is writable
again, if its reader pauses for a moment during a bulk transfer. No fault is needed. The transfer stands
still for ever.

Control: the outer registration is level-triggered.
"""

import select
import time

from rig.ends import attempt, run


TOTAL = 400 << 20


def server(s, trigger):
    s.setblocking(False)
    inner, outer, piece, sent = select.epoll(), select.epoll(), bytes(256 << 10), 0
    inner.register(s, select.EPOLLOUT | select.EPOLLET)
    outer.register(inner, select.EPOLLIN | (select.EPOLLET if trigger else 0))
    while sent < TOTAL:
        if not outer.poll(5):
            writable = bool(select.select([], [s], [], 0)[1])
            s.close()
            return f"HANG: no event for 5 s after {sent >> 20} MiB, socket writable: {writable}"
        while inner.poll(0):
            while sent < TOTAL and (count := attempt(s.send, piece)) != "EAGAIN":
                sent += count
    s.close()
    return "all sent"


def client(s, trigger):
    reads = 0
    while s.recv(64 << 10):
        reads += 1
        time.sleep(0.5 if reads % 800 == 0 else 0.0001)


def is_right(said):
    return said == "all sent"


run(is_right)
