#!/usr/bin/python3
# Open: this test is expected to fail.
"""A program outside Nearwire that takes a socket with pidfd_getfd reads past its ring bytes, with no error.

In the control the taker runs under Nearwire.
"""

import ctypes
import os
import time

from parts import half_closing_client
from roles import (
    CONTROL,
    accepted,
    address,
    expect,
    in_ring,
    need_ring,
    read_to_end,
    run,
    start,
    verdict,
    wait_to_be_told,
)


def server():
    s = accepted()
    time.sleep(0.2)
    print("holding", os.getpid(), s.fileno(), max(in_ring(s), 0))
    wait_to_be_told()


def taker(pid, descriptor):
    taken = ctypes.CDLL(None, use_errno=True).syscall(438, os.pidfd_open(pid), descriptor, 0)  # pidfd_getfd
    print("read", read_to_end(taken) if taken >= 0 else os.strerror(ctypes.get_errno()))


def case():
    expect(holder := start(0, server), "listening")
    start(1, half_closing_client, address(0))
    pid, descriptor, unread = map(int, expect(holder, "holding").split())
    need_ring(unread)
    return verdict("1000 A, then EOF", expect(start(0, taker, pid, descriptor, plain=not CONTROL), "read"))


run(case)
