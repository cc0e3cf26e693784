#!/usr/bin/python3
"""With the agent up, a sandbox that lowers RLIMIT_NOFILE before its seccomp filter resets the connection.

A server with 1,000 unread ring bytes sets RLIMIT_NOFILE to 1, so that it can open nothing more, and
installs a filter that allows everything. It stalls for 5 s and then reads ECONNRESET. The control leaves
the limit alone.
"""

import ctypes
import resource
import socket
import struct
import time

from roles import (
    CONTROL,
    accepted,
    address,
    connected,
    expect,
    in_ring,
    need_ring,
    read_to_end,
    run,
    start,
    verdict,
    wait_to_be_told,
)


def restrict():
    resource.setrlimit(resource.RLIMIT_NOFILE, (1, 1))
    return True


libc = ctypes.CDLL(None, use_errno=True)


def client(host):
    s = connected(host)
    s.sendall(b"A" * 1000)
    s.shutdown(socket.SHUT_WR)
    wait_to_be_told()


def allow_all_by_seccomp():
    allow = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0x7FFF0000))
    program = ctypes.create_string_buffer(struct.pack("HP", 1, ctypes.addressof(allow)))
    return libc.prctl(38, 1, 0, 0, 0) == 0 and libc.prctl(22, 2, program, 0, 0) == 0


def server(control):
    s = accepted()
    time.sleep(0.2)
    print("unread", max(in_ring(s), 0))
    began = time.time()
    if (control or restrict()) and allow_all_by_seccomp():
        print(f"took {time.time() - began:.1f} s")
        print("read", read_to_end(s.fileno()))


def case():
    expect(reader := start(0, server, CONTROL), "listening")
    start(1, client, address(0))
    need_ring(expect(reader, "unread"))
    print("entering the sandbox took", expect(reader, "took"))
    return verdict("1000 A, then EOF", expect(reader, "read"))


run(case)
