#!/usr/bin/python3
# Status: fixed
"""With the agent up, pidfd_getfd fails with EBUSY on a socket whose holder has called system() with bytes
unread.

A server has 1,000 unread ring bytes and calls system("true"). A process under Nearwire then takes the
socket, and gets EBUSY. The control does not call system().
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


def server(control):
    s = accepted()
    s.set_inheritable(True)
    time.sleep(0.2)
    unread = max(in_ring(s), 0)
    control or os.system("true")
    print("holding", os.getpid(), s.fileno(), unread)
    wait_to_be_told()


def taker(pid, descriptor):
    taken = ctypes.CDLL(None, use_errno=True).syscall(438, os.pidfd_open(pid), descriptor, 0)  # pidfd_getfd
    print(
        "read",
        read_to_end(taken) if taken >= 0 else "pidfd_getfd gave " + errno.errorcode[ctypes.get_errno()],
    )


def case():
    expect(holder := start(0, server, CONTROL), "listening")
    start(1, half_closing_client, address(0))
    pid, descriptor, unread = map(int, expect(holder, "holding").split())
    need_ring(unread)
    return verdict("1000 A, then EOF", expect(start(0, taker, pid, descriptor), "read"))


run(case)
