#!/usr/bin/python3
# Status: fixed
"""A compiler may leave anything in the upper half of an int's register, and the kernel ignores it. Each call that reads,
writes, waits for, asks about, copies or closes a socket is made with such bits in all of its ints, beside unread ring bytes.

`control` leaves those bits clear. `plain` shows the kernel's results.
"""

import ctypes
import struct

from rig.pair import CONTROL, End, connect, need_ring_bytes, run

libc = ctypes.CDLL(None)
libc.syscall.restype = ctypes.c_long
room = ctypes.create_string_buffer(4)
kept = []
upper = 0x1234


def place(layout, *values):
    kept.append(ctypes.create_string_buffer(struct.pack(layout, *values)))
    return ctypes.addressof(kept[-1])


def call(*words):
    return libc.syscall(*map(ctypes.c_long, words))


def i(value):
    return value & 0xFFFFFFFF | upper << 32


def taken(count):
    return room.raw[: max(count, 0)].decode()


def ready(count):
    return "AAAA" if count == 1 else count


def last_int():
    return struct.unpack_from("i", kept[-1])[0]


buffer = ctypes.addressof(room)
segment = place("PN", buffer, 4)
message = place("PIPNPNi4xI", 0, 0, segment, 1, 0, 0, 0, 0)

# Each must give the four bytes that wait in the ring.
READS = {
    "read": "taken(call(0, i(s), buffer, 4))",
    "readv": "taken(call(19, i(s), segment, i(1)))",
    "preadv2": "taken(call(327, i(s), segment, i(1), -1, 0, i(0)))",
    "recvfrom": "taken(call(45, i(s), buffer, 4, i(0), 0, 0))",
    "recvmsg": "taken(call(47, i(s), message, i(0)))",
    "recvmmsg": "taken(4 * call(299, i(s), message, i(1), i(0), 0))",
    "splice": "r, w = os.pipe(); call(275, i(s), 0, i(w), 0, 4, i(0)); os.close(w)\nos.read(r, 4).decode()",
    "dup": "os.read(call(32, i(s)), 4).decode()",
    "dup2": "os.read(call(33, i(s), i(100)), 4).decode()",
    "dup3": "os.read(call(292, i(s), i(101), i(0)), 4).decode()",
    "fcntl": "os.read(call(72, i(s), i(0), i(102)), 4).decode()",
    "pidfd_getfd": "os.read(call(438, i(os.pidfd_open(os.getpid())), i(s), i(0)), 4).decode()",
    "ioctl": "call(16, i(s), i(termios.FIONREAD), place('i', 0))\n'A' * last_int()",
    "poll": "ready(call(7, place('ihh', s, 1, 0), i(1), i(0)))",
    "ppoll": "ready(call(271, place('ihh', s, 1, 0), i(1), place('qq', 0, 0), 0, 8))",
    "select": "ready(call(23, i(s + 1), place('Q', 1 << s), 0, 0, place('qq', 0, 0)))",
    "epoll": "e = select.epoll(); call(233, i(e.fileno()), i(1), i(s), place('=IQ', 1, 0))\n"
    "ready(call(232, i(e.fileno()), place('=IQ', 0, 0), i(1), i(0)))",
    "close": "call(3, i(os.dup(s)))\nc.recv(4).decode()",
}
# Each must put its four bytes between those of two sends.
WRITES = {
    "write": "call(1, i(s), buffer, 4)",
    "writev": "call(20, i(s), segment, i(1))",
    "pwritev2": "call(328, i(s), segment, i(1), -1, 0, i(0))",
    "sendto": "call(44, i(s), buffer, 4, i(0), 0, i(0))",
    "sendmsg": "call(46, i(s), message, i(0))",
    "sendmmsg": "call(307, i(s), message, i(1), i(0))",
    "sendfile": "f = os.memfd_create(''); os.write(f, b'BBBB')\ncall(40, i(s), i(f), place('q', 0), 4)",
    "splice": "r, w = os.pipe(); os.write(w, b'BBBB')\ncall(275, i(r), 0, i(s), 0, 4, i(0))",
}


def main():
    writer, reader = End("vm0"), End("vm1")
    if CONTROL:
        writer("upper = 0\n0"), reader("upper = 0\n0")
    wrong = {}

    def begin():
        connect(writer, reader)
        writer("s = c.fileno(); room.raw = b'BBBB'\nc.send(b'AAAA')")
        reader("s = c.fileno(); room.raw = b'....'\n0")
        need_ring_bytes(reader)

    for name, code in WRITES.items():
        begin()
        writer(code)
        writer("c.send(b'CCCC'); c.close()\n0")
        if (got := reader("c.recv(12, socket.MSG_WAITALL).decode()")) != "AAAABBBBCCCC":
            wrong[f"{name}, writing"] = got
    for name, code in READS.items():
        begin()
        reader("c.setblocking(False)")
        if (got := reader(code)) != "AAAA":
            wrong[name] = got
    print("calls with wrong results:", wrong)
    return bool(wrong)


run(main)
