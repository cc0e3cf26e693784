"""A server with 1,000 unread ring bytes restricts itself in a script's own way, and installs a seccomp filter."""

import ctypes
import struct
import time

from scenarios.parts import half_closing_client
from rig.roles import CONTROL, accepted, address, expect, in_ring, need_ring, read_to_end, start, verdict


libc = ctypes.CDLL(None, use_errno=True)


def allow_all_by_seccomp():
    allow = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0x7FFF0000))
    program = ctypes.create_string_buffer(struct.pack("HP", 1, ctypes.addressof(allow)))
    return libc.prctl(38, 1, 0, 0, 0) == 0 and libc.prctl(22, 2, program, 0, 0) == 0


def serve_in_sandbox(control, restrict):
    s = accepted()
    time.sleep(0.2)
    print("unread", max(in_ring(s), 0))
    began = time.time()
    if (control or restrict()) and allow_all_by_seccomp():
        print(f"took {time.time() - began:.1f} s")
        print("read", read_to_end(s.fileno()))


def case(server):
    expect(reader := start(0, server, CONTROL), "listening")
    start(1, half_closing_client, address(0))
    need_ring(expect(reader, "unread"))
    print("entering the sandbox took", expect(reader, "took"))
    return verdict("1000 A, then EOF", expect(reader, "read"))
