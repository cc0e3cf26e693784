#!/usr/bin/python3
# Status: fixed
"""A server forks a reader, and itself only writes. The reader generates code with a `syscall`, which its guest
notices, so it stays on TCP. That code moves the socket to another number, and the close takes the reader's mark. The
client's request goes into the parent's ring, and the reader gets an end of file with no bytes.

In `control` the reader keeps its first descriptor too.
"""

import ctypes
import mmap
import os
import time

from rig.pair import CONTROL, End, connect, run

CLOSE, DUP = 3, 32
CODE = bytes.fromhex("4889f8 4889f7 0f05 c3")  # mov %rdi, %rax; mov %rsi, %rdi; syscall; ret


def fork_reader(c, keeps_descriptor):
    if os.fork() == 0:
        page = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE)
        page.write(CODE)
        address = ctypes.addressof(ctypes.c_char.from_buffer(page))
        ctypes.CDLL(None).mprotect(ctypes.c_void_p(address), 4096, mmap.PROT_READ | mmap.PROT_EXEC)
        call = ctypes.CFUNCTYPE(*[ctypes.c_long] * 3)(address)
        copy = call(DUP, c.fileno())
        keeps_descriptor or call(CLOSE, c.fileno())
        os._exit(len(os.read(copy, 100)))


def tempt_onto_rings(c):
    end = time.monotonic() + 3
    while time.monotonic() < end:
        c.send(b"x")
        time.sleep(0.001)
    c.send(b".")


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    server(f"fork_reader(c, {CONTROL})")
    client.tell("while c.recv(1) == b'x': pass\n0")
    server("tempt_onto_rings(c)")
    client.hear()
    client("c.send(b'request'); c.shutdown(socket.SHUT_WR)\n0")
    count = server("os.waitstatus_to_exitcode(os.wait()[1])")
    print(f"the client sent 7 bytes, and the reader's read gave {count}")
    return count != 7


run(main)
