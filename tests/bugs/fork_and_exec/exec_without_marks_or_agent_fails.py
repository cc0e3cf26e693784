#!/usr/bin/python3
# Status: fixed
"""Locks are refused, as by podman's AppArmor profile on Debian 12, and the agent is frozen. A program that inherits
unread ring bytes must get them from a writer that waits for an answer. A filter stands in for the profile here.

`control` leaves the agent running.
"""

import subprocess
import sys

from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, run

REFUSE_LOCKS = """
import ctypes, errno, fcntl, os, struct, sys
LOAD, EQUAL, RETURN, FCNTL = 0x20, 0x15, 6, 72
steps = [(LOAD, 0, 0, 0), (EQUAL, 0, 5, FCNTL), (LOAD, 0, 0, 24)]
steps += [(EQUAL, 2, 0, fcntl.F_SETLK), (EQUAL, 1, 0, fcntl.F_SETLKW), (EQUAL, 0, 1, fcntl.F_OFD_SETLK)]
steps += [(RETURN, 0, 0, 0x50000 | errno.EACCES), (RETURN, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
assert ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(code))) == 0
os.execve(sys.argv[1], sys.argv[1:], os.environ | {"NEARWIRE_SECCOMP_TRIAL": "yes"})
"""


def read_in_next_program(c):
    done = subprocess.run(["timeout", "5", "head", "-c6"], stdin=c, capture_output=True, text=True)
    return done.stdout + done.stderr


def main():
    reader, writer = End("vm0", [sys.executable, "-c", REFUSE_LOCKS]), End("vm1")
    connect(reader, writer)
    writer("c.send(b'unread')")
    need_ring_bytes(reader)
    CONTROL or nw("lab", "pause", "host0")
    writer("background(lambda: c.recv(1))\n0")
    print("the next program said", said := reader("read_in_next_program(c)"))
    return said != "unread"


run(main)
