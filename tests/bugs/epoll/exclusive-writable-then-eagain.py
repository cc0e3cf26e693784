#!/usr/bin/python3
# Status: fixed
"""With a level-triggered EPOLLOUT | EPOLLEXCLUSIVE registration, epoll says that a held socket is writable
and the write gives EAGAIN, so the loop spins for as long as each hold lasts.

Control: the same without EPOLLEXCLUSIVE.
"""

import select
import time

from rig.ends import attempt, run


def server(s, trigger):
    s.setblocking(False)
    loop, piece, sent, refused = select.epoll(), bytes(256 << 10), 0, 0
    loop.register(s, select.EPOLLOUT | (select.EPOLLEXCLUSIVE if trigger else 0))
    while sent < 100 << 20:
        loop.poll()
        count = attempt(s.send, piece)
        sent, refused = (sent, refused + 1) if count == "EAGAIN" else (sent + count, refused)
    s.close()
    return f"{refused} writes gave EAGAIN just after EPOLLOUT"


def client(s, trigger):
    while s.recv(64 << 10):
        time.sleep(0.0002)


def is_right(said):
    return said.startswith("0 writes")


run(is_right)
