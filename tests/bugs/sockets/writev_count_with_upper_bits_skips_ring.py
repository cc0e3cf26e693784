#!/usr/bin/python3
# Status: fixed
"""A C program passes `struct {struct iovec* items; int count, room;}` by value, and calls writev and readv with it. The
compiler leaves `room` in the upper half of the count's register, which the kernel ignores. The guest takes the count for too
large, and passes the call on unseen. Later bytes then overtake the writev's, and the readv misses the ring's.

`control` has 0 in `room`.
"""

import time

from rig.pair import CONTROL, End, connect, load_library, need_ring_bytes, run

SOURCE = """
#pragma GCC optimize("O2")
#include <sys/uio.h>
struct list { struct iovec* items; int count, room; };
__attribute__((noipa)) long put(int socket, struct list list) { return writev(socket, list.items, list.count); }
__attribute__((noipa)) long get(int socket, struct list list) { return readv(socket, list.items, list.count); }
long put_one(int socket, char* bytes, int room) { return put(socket, (struct list){&(struct iovec){bytes, 4}, 1, room}); }
long get_one(int socket, char* bytes, int room) { return get(socket, (struct list){&(struct iovec){bytes, 4}, 1, room}); }
"""
ROOM = 0 if CONTROL else 8


def after_writev():
    writer, reader = End("vm0"), End("vm1")
    load_library(writer, SOURCE)
    connect(writer, reader)
    writer(f"library.put_one(c.fileno(), b'AAAA', {ROOM}); c.send(b'BBBB'); c.close()\n0")
    return reader("c.recv(8, socket.MSG_WAITALL).decode()")


def after_readv():
    writer, reader = End("vm0"), End("vm1")
    load_library(reader, SOURCE)
    connect(writer, reader)
    writer("c.send(b'AAAA')")
    need_ring_bytes(reader)
    writer("c.close()")
    time.sleep(0.1)
    return reader(f"got = ctypes.create_string_buffer(5); library.get_one(c.fileno(), got, {ROOM})\ngot.value.decode() or 'EOF'")


def main():
    written, read = after_writev(), after_readv()
    print(f"a writev of AAAA and a send of BBBB arrived as {written}; a readv of AAAA gave {read}")
    return (written, read) != ("AAAABBBB", "AAAA")


run(main)
