"""For scripts in which a program takes another's socket with pidfd_getfd."""

import ctypes
import os

CLOSE, GET_DESCRIPTOR = 3, 438


def take_and_read(pid, number):
    taken = ctypes.CDLL(None).syscall(GET_DESCRIPTOR, os.pidfd_open(pid), number, 0)
    return os.read(taken, 6).decode() if taken >= 0 else "refused"
