#!/usr/bin/python3
# Status: open
# Fault: With no agent, a process that enters a sandbox or starts to use io_uring gets its unread ring bytes only at their writer's next call.
# Harm: delay
# Rank: 34
# Why: Only the writer or the agent can send those bytes again, and no guest runs after the filter.
"""With the agent frozen, a process installs a seccomp filter on unread ring bytes. Its read must give them. It waits until
their writer makes a call, and must then get them.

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
    came = reader("read = background(lambda: c.recv(99))\nread(5)")
    writer("background(lambda: c.recv(1))\n0")
    print(f"the read gave {came}, and once the writer waited for an answer", later := reader("read(10)"))
    if later != 6:
        raise NotSetUp("that is a worse bug than this one")
    return came != 6


run(main)
