"""sched_getattr and sched_setattr, which Python lacks."""

import ctypes
import os
import struct

SET, GET = 314, 315
LAYOUT = struct.Struct("IIQiIQQQ")
syscall = ctypes.CDLL(None).syscall


def policy_of(thread):
    policy = ctypes.create_string_buffer(LAYOUT.size)
    assert syscall(GET, thread, policy, LAYOUT.size, 0) == 0
    names = "kind", "flags", "niceness", "priority", "slice"
    return dict(zip(names, LAYOUT.unpack(policy)[1:6], strict=True))


def choose_slice(nanoseconds):
    policy = LAYOUT.pack(LAYOUT.size, os.SCHED_OTHER, 0, os.nice(0), 0, nanoseconds, 0, 0)
    assert syscall(SET, 0, policy, 0) == 0
