#!/usr/bin/python3
# Status: open
# Fault: With no agent, a process that enters a sandbox or starts to use io_uring loses each socket that has unread ring bytes.
# Harm: reset
# Rank: 34
# Why: Only the agent can put bytes in the kernel's queue, and no guest runs after the filter.
"""With the agent frozen, a process installs a seccomp filter on unread ring bytes. Its read then fails. It must not
get an end of file, or later bytes.

`control` leaves the agent running.
"""

import ctypes
import struct

from rig.pair import CONTROL, End, NotSetUp, connect, need_ring_bytes, nw, run

SET_SECCOMP, FILTER = 22, 2


def allow_every_call():
    allow = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0x7FFF0000))
    return ctypes.CDLL(None).prctl(SET_SECCOMP, FILTER, struct.pack("HP", 1, ctypes.addressof(allow)))


def main():
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    writer("c.send(b'unread')")
    need_ring_bytes(reader)
    CONTROL or nw("lab", "pause", "host0")
    if reader("allow_every_call()") != 0:
        raise NotSetUp("the filter was refused")
    print("the read gave", came := reader("c.recv(99)"))
    if came not in (6, "ECONNRESET"):
        raise NotSetUp("that is a worse bug than this one")
    return came != 6


run(main)
