#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel, backstop
"""A program outside Nearwire that takes a socket with pidfd_getfd read past its ring bytes, with no error.

It must be refused. In the control the taker runs under Nearwire.
"""

import ctypes
import errno
import os
import time

from scenarios.parts import half_closing_client
from rig.roles import (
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
    right = "1000 A, then EOF" if CONTROL else os.strerror(errno.EBUSY)
    return verdict(right, expect(start(0, taker, pid, descriptor, plain=not CONTROL), "read"))


run(case)
