#!/usr/bin/python3
# Status: fixed
"""ppoll (or pselect) with a mask that blocks every signal fails with EINTR on a ring connection, which
Linux never does.

Control: no timer.
"""

import ctypes
import signal
import struct

from rig.ends import run


libc = ctypes.CDLL(None, use_errno=True)


def server(s, trigger):
    signal.signal(signal.SIGALRM, lambda *a: None)
    signal.setitimer(signal.ITIMER_REAL, 0.0002 * trigger, 0.0002)
    mask = b"\xff" * 128
    p = ctypes.create_string_buffer(struct.pack("ihh", s.fileno(), 1, 0))
    n = 0
    for _ in range(20000):
        n += libc.ppoll(p, 1, ctypes.create_string_buffer(struct.pack("ll", 0, 20000)), mask) < 0
    signal.setitimer(signal.ITIMER_REAL, 0)
    return f"{n} EINTR"


def client(s, trigger):
    pass


def is_right(said):
    return said == "0 EINTR"


run(is_right)
