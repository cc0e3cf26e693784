#!/usr/bin/python3
# Status: fixed
"""pidfd_getfd fails with EBUSY, with the agent running, once the holder has closed a duplicate of the socket.

A server with 1,000 unread ring bytes forks a child that exits, so the bytes are saved. It duplicates the
socket and closes the duplicate. That removes all of its locks from the socket, and the guest does not put
back the one that tells a taker where the bytes are. The control makes no duplicate.
"""

import ctypes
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

PIDFD_GETFD = 438


def server(duplicates):
    s = accepted()
    time.sleep(0.2)
    print("unread", in_ring(s))
    os.fork() or os._exit(0)
    os.wait()
    if duplicates:
        os.close(os.dup(s.fileno()))
    print("holding", os.getpid(), s.fileno())
    wait_to_be_told()


def taker(pid, number):
    taken = ctypes.CDLL(None, use_errno=True).syscall(PIDFD_GETFD, os.pidfd_open(pid), number, 0)
    print("read", read_to_end(taken) if taken >= 0 else os.strerror(ctypes.get_errno()))


def case():
    expect(holder := start(0, server, not CONTROL), "listening")
    start(1, half_closing_client, address(0))
    need_ring(expect(holder, "unread"))
    pid, number = map(int, expect(holder, "holding").split())
    return verdict("1000 A, then EOF", expect(start(0, taker, pid, number), "read"))


run(case)
