#!/usr/bin/python3
# Status: fixed
# Ringless: The fault is on TCP, so its two ends are on different hosts.
"""In a process with a second thread, recvmmsg(MSG_WAITALL) on a blocking socket that is on TCP may fill only its
first message. The later ones return with what is at hand, so fixed-size records lose their frame.

`control` starts no thread.
"""

import ctypes
import struct

from rig.pair import CONTROL, End, connect, nw, run


def receive_records(c, count, size):
    buffers = [ctypes.create_string_buffer(size) for _ in range(count)]
    vectors = [ctypes.create_string_buffer(struct.pack("PN", ctypes.addressof(b), size)) for b in buffers]
    packed = b"".join(struct.pack("PIPNPNi4xI4x", 0, 0, ctypes.addressof(v), 1, 0, 0, 0, 0) for v in vectors)
    headers = ctypes.create_string_buffer(packed)
    done = ctypes.CDLL(None).recvmmsg(c.fileno(), headers, count, 0x100, None)
    return [struct.unpack_from("I", headers, 64 * index + 56)[0] for index in range(done)]


def main():
    nw("lab", "migrate", "vm1", "host1")
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer, rounds=300)
    CONTROL or reader("background(lambda: time.sleep(99))\n0")
    reader.tell("receive_records(c, 3, 100)")
    writer("for _ in range(2): time.sleep(.2); c.send(bytes(150))\n0")
    print("three records of 100 bytes came as", lengths := reader.hear())
    return lengths != [100] * 3


run(main)
