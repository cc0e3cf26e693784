#!/usr/bin/python3
# Status: fixed
"""A client with TCP_USER_TIMEOUT goes on writing to a peer whose VM is paused. On TCP it gets an error after
the time-out. On rings its bytes count as acknowledged, so it gets none until the ring is full.

Control: the VM is migrated first, so that the bytes take TCP.
"""

import socket
import time

from rig.ends import SIDE, attempt, meet, outside, run


def server(s, trigger):
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000)
    meet()
    if not trigger:
        outside("lab", "migrate", "vm1", "host1")
    outside("lab", "pause", "vm1")
    until = time.monotonic() + 15
    while (result := attempt(s.send, b"x")) == 1 and time.monotonic() < until:
        time.sleep(0.05)
    outside("lab", "resume", "vm1")
    if not trigger:
        outside("lab", "migrate", "vm1", "host0")
    return "no error in 15 s" if result == 1 else "an error"


def client(s, trigger):
    meet()
    SIDE.recv(1, socket.MSG_PEEK)


def is_right(said):
    return said == "an error"


run(is_right)
