#!/usr/bin/python3
# Status: fixed
"""A splice finds no memory for a copy of the unread ring bytes, and the connection is reset.

It may give ENOMEM, but no byte may be lost. The control sets no limit.
"""

from rig.pair import CONTROL, End, connect, load_library, need_ring_bytes, run

SIZE, PIECE, ENOMEM = 10000, 1000, 12
SPLICE = """
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <sys/resource.h>
int splice_within(long limit, int from, int to, int count) {
  setrlimit(RLIMIT_AS, &(struct rlimit){limit, RLIM_INFINITY});
  if ((count = splice(from, 0, to, 0, count, 0)) < 0) count = -errno;
  setrlimit(RLIMIT_AS, &(struct rlimit){RLIM_INFINITY, RLIM_INFINITY});
  return count;
}
"""


def main():
    reader, writer = End("vm0"), End("vm1")
    load_library(reader, SPLICE)
    connect(reader, writer)
    writer("c.sendall(bytes(SIZE))"), need_ring_bytes(reader)
    moved = reader(f"library.splice_within(ctypes.c_long({-CONTROL}), c.fileno(), os.pipe()[1], PIECE)")
    left = SIZE - max(moved, 0)
    rest = [reader(f"c.recv({left}, socket.MSG_WAITALL)"), writer("c.send(b'x')"), reader("c.recv(9)")]
    print("the splice gave", moved, "and the later calls", rest)
    return moved not in (PIECE, -ENOMEM) or rest != [left, 1, 1]


run(main)
