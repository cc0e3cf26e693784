#!/usr/bin/python3
# Status: fixed
"""A server forks a reader, and itself only writes. The reader registers the socket as a fixed file of an io_uring,
and closes its descriptor, as io_uring_register(2) allows. The parent then believes that it is the only holder.
The client's request goes into a ring, and the reader gets an end of file with no bytes.

In `control` the reader keeps its descriptor.
"""

import ctypes
import mmap
import os
import struct
import time

from rig.pair import CONTROL, End, connect, run
from rig.verdict import need

SETUP, ENTER, REGISTER, REGISTER_FILES, RECV, FIXED_FILE, SUBMISSIONS = 425, 426, 427, 2, 27, 1, 0x10000000


def read_fixed_file(c, keeps_descriptor):
    """Makes one recv of up to 100 bytes, and returns its result."""
    call, params = ctypes.CDLL(None).syscall, (ctypes.c_uint32 * 30)()
    ring = call(SETUP, 1, params)
    tail, completions = params[11], params[25]
    indexes, submission = mmap.mmap(ring, 4096), mmap.mmap(ring, 64, offset=SUBMISSIONS)
    assert call(REGISTER, ring, REGISTER_FILES, struct.pack("i", c.fileno()), 1) == 0
    keeps_descriptor or c.close()
    buffer = ctypes.create_string_buffer(100)
    struct.pack_into("BBHiQQI", submission, 0, RECV, FIXED_FILE, 0, 0, 0, ctypes.addressof(buffer), 100)
    struct.pack_into("I", indexes, tail, 1)
    assert call(ENTER, ring, 1, 1, 1, None, None) == 1
    return struct.unpack_from("Qi", indexes, completions)[1]


def fork_reader(c, keeps_descriptor):
    if os.fork() == 0:
        os._exit(100 + read_fixed_file(c, keeps_descriptor))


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
    count = server("os.waitstatus_to_exitcode(os.wait()[1])") - 100
    need(count >= 0, "the reader's io_uring failed")
    print(f"the client sent 7 bytes, and the reader's recv gave {count}")
    return count != 7


run(main)
