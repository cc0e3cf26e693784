#!/usr/bin/python3
# Status: fixed
"""A blocking send(MSG_ZEROCOPY) that has to wait for room is reported complete while the kernel still needs
its pages. The program reuses the buffer, as it may, and the peer silently receives the new contents in
place of the old. No fault is needed.

The kernel numbers completions by calls.

Control: the program makes non-blocking zero-copy sends itself, and counts them.
"""

import select
import socket
import struct
import time

from rig.ends import attempt, run


SO_ZEROCOPY, MSG_ZEROCOPY, SENDS = 60, 0x4000000, 4


def server(s, trigger):
    size, got = 8 << 20, bytearray()
    while piece := s.recv(65536):
        got += piece
        time.sleep(0.0005)
    wrong = sum(size - got[call * size : (call + 1) * size].count(call + 1) for call in range(SENDS))
    return f"{wrong} wrong bytes of {len(got)}"


def client(s, trigger):
    import mmap

    size, calls = 8 << 20, 0
    buffer, errors, done = mmap.mmap(-1, size), select.poll(), -1
    s.setsockopt(socket.SOL_SOCKET, SO_ZEROCOPY, 1)
    errors.register(s, 0)
    for call in range(SENDS):
        buffer[:] = bytes([call + 1]) * size
        rest = memoryview(buffer)
        while rest:
            count = attempt(s.send, rest, MSG_ZEROCOPY | (0 if trigger else socket.MSG_DONTWAIT))
            if count == "EAGAIN":
                time.sleep(0.002)
            else:
                rest, calls = rest[count:], calls + 1
        while done < calls - 1:  # until the kernel says that the buffer is free
            errors.poll()
            done = struct.unpack_from("I", s.recvmsg(0, 200, socket.MSG_ERRQUEUE)[1][0][2], 12)[0]
    s.shutdown(socket.SHUT_WR)
    return f"{calls} calls, last completion read: number {done}"


def is_right(said):
    return said.startswith("0 wrong bytes")


run(is_right)
