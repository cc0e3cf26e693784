#!/usr/bin/python3
# Status: fixed
"""A socket is registered with EPOLLOUT | EPOLLET, and the program goes on with a dup of it and closes the
first descriptor. The registration lives on, as on Linux. But the edge after EAGAIN is lost if the
connection goes to TCP meanwhile (here by a migration).

Control: the first descriptor stays open.
"""

import select
import time

from rig.ends import attempt, outside, run


def server(s, trigger):
    s.setblocking(False)
    loop, piece, sent, moves = select.epoll(), bytes(256 << 10), 0, 0
    loop.register(s, select.EPOLLOUT | select.EPOLLET)
    first, s = s, s.dup()
    if trigger:
        first.close()
    while moves < 6:
        if (count := attempt(s.send, piece)) != "EAGAIN":
            sent += count
            continue
        if migrates := sent > (moves + 1) * (100 << 20):
            outside("lab", "migrate", "vm1", "host1")
            moves += 1
        if not loop.poll(5):
            writable = bool(select.select([], [s], [], 0)[1])
            s.close(), first.close()
            return f"HANG: no edge for 5 s after migration {moves}, socket writable: {writable}"
        if migrates:
            outside("lab", "migrate", "vm1", "host0")
    s.close(), first.close()
    return f"no edge was missed in {moves} migrations"


def client(s, trigger):
    while s.recv(64 << 10):
        time.sleep(0.0002)


def is_right(said):
    return said.startswith("no edge was missed")


run(is_right)
