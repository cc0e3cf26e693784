#!/usr/bin/python3
# Status: fixed
"""A process with no address space left executes a program, passes a socket or takes one, and the
connection is reset because its unread ring bytes cannot be copied.

The call may fail, but the bytes must stay. `control` sets no limit.
"""

import contextlib
import ctypes
import os
import resource
import socket

from rig.pair import CONTROL, End, connect, need_ring_bytes, run

UNREAD = 20000
libc = ctypes.CDLL(None, use_errno=True)


@contextlib.contextmanager
def no_room(control):
    limits = resource.getrlimit(resource.RLIMIT_AS)
    used = int(open("/proc/self/statm").read().split()[0]) * 4096
    control or resource.setrlimit(resource.RLIMIT_AS, (used, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_AS, limits)


def execute(c, control):
    c.set_inheritable(True)
    with no_room(control):
        os.execv("/etc/passwd", ["passwd"])


def send(c, control):
    one, _other = socket.socketpair()
    with no_room(control):
        return socket.send_fds(one, [b"."], [c.fileno()])


def take(pid, descriptor, control):
    socket.socket().close()
    holder = os.pidfd_open(pid)
    with no_room(control):
        return libc.syscall(438, holder, descriptor, 0) >= 0 or os.strerror(ctypes.get_errno())


def main():
    wrong = False
    for way in "execute", "send", "take":
        reader, writer = End("vm0"), End("vm1")
        connect(reader, writer)
        writer(f"c.send(bytes({UNREAD}))")
        need_ring_bytes(reader)
        if way == "take":
            result = End("vm0")(f"take({reader.p.pid}, {reader('c.fileno()')}, {CONTROL})")
        else:
            result = reader(f"{way}(c, {CONTROL})")
        after = [reader(f"c.recv({UNREAD}, socket.MSG_WAITALL)"), reader("c.send(b'ok')"), writer("c.recv(9)")]
        print(f"{way} gave {result}; a read, a write and the peer's read then gave {after}")
        wrong |= after != [UNREAD, 2, 2]
    return wrong


run(main)
