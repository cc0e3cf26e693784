#!/usr/bin/python3
# Status: fixed
"""One epoll_wait returns the same registration twice. A loop that frees a connection at the first entry
then uses it again.

It takes an earlier registration with the same `data` whose file (here a pipe) was closed without
EPOLL_CTL_DEL, as happens when malloc gives a new connection an old object's address.

Control: EPOLL_CTL_DEL before the pipe is closed.
"""

import os
import select
import socket
import struct
import time

from rig.ends import PLAIN, SIDE, attempt, run


def stream(s, trigger):
    import ctypes

    libc, loop, (out, into) = ctypes.CDLL(None), select.epoll(), os.pipe()

    def add(descriptor, events):
        assert libc.epoll_ctl(loop.fileno(), 1, descriptor, struct.pack("=IQ", events, 0x5000)) == 0

    add(out, select.EPOLLIN)
    if not trigger:
        loop.unregister(out)
    os.close(out), os.close(into)
    s.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 32768)
    s.setblocking(False)
    add(s.fileno(), select.EPOLLIN | select.EPOLLOUT | select.EPOLLET)
    until, waits, piece, ahead = (
        time.time() + (40 if trigger and not PLAIN else 12),
        0,
        memoryview(bytes(100000)),
        0,
    )
    while time.time() < until and not select.select([SIDE], [], [], 0)[0]:
        events = loop.poll(0.1)
        waits += 1
        if len(events) > 1:
            return f"TWICE in wait {waits}: {[(hex(data), mask) for data, mask in events]}"
        while ahead < 300000 and isinstance(count := attempt(s.send, piece[: 1 + waits * 7919 % 99999]), int):
            ahead += count
        while isinstance(got := attempt(s.recv, 65536), bytes) and got:
            ahead -= len(got)
    return f"once at most in {waits} waits"


server = client = stream


def is_right(said):
    return "TWICE" not in said


run(is_right)
