#!/usr/bin/python3
# Status: fixed
"""With a negative SO_RCVTIMEO, which a program gets from a deadline that has just passed, recv blocks for
ever.

Linux takes it as "do not wait" and gives EAGAIN at once, but getsockopt then shows 0.

Control: a timeout of 1 ms.
"""

import socket
import struct

from rig.ends import run, within


def server(s, trigger):
    s.setsockopt(
        socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", *((-1, 999000) if trigger else (0, 1000)))
    )
    return f"recv: {within(5, s.recv, 10)}"


def client(s, trigger):
    pass


def is_right(said):
    return said == "recv: EAGAIN"


run(is_right)
