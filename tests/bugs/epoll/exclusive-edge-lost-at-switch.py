#!/usr/bin/python3
# Status: fixed
"""A writer that waits with EPOLLOUT | EPOLLET | EPOLLEXCLUSIVE after EAGAIN is never woken if the
connection goes to TCP meanwhile (here by a migration). Its socket is writable, and its peer has read
everything.

Control: the same without EPOLLEXCLUSIVE.
"""

import select
import time

from rig.ends import attempt, outside, run


def server(s, trigger):
    s.setblocking(False)
    loop, piece, sent, moves = select.epoll(), bytes(256 << 10), 0, 0
    loop.register(s, select.EPOLLOUT | select.EPOLLET | (select.EPOLLEXCLUSIVE if trigger else 0))
    while moves < 6:
        if (count := attempt(s.send, piece)) != "EAGAIN":
            sent += count
            continue
        if migrates := sent > (moves + 1) * (100 << 20):
            outside("lab", "migrate", "vm1", "host1")
            moves += 1
        if not loop.poll(5):
            writable = bool(select.select([], [s], [], 0)[1])
            s.close()
            return f"HANG: no edge for 5 s after migration {moves}, socket writable: {writable}"
        if migrates:
            outside("lab", "migrate", "vm1", "host0")
    s.close()
    return f"no edge was missed in {moves} migrations"


def client(s, trigger):
    while s.recv(64 << 10):
        time.sleep(0.0002)


def is_right(said):
    return said.startswith("no edge was missed")


run(is_right)
