#!/usr/bin/python3
# Status: fixed
"""A C program passes `struct {int flags, mode;}` by value, and calls dup3 with it to put a pipe in its socket's
place. The compiler leaves `mode` in the upper half of the flags' register, which the kernel ignores. The guest expects the
call to fail, and goes on treating the number as the socket. What is written to the pipe then reaches the old peer.

`control` has 0 in `mode`.
"""

import time

from rig.pair import CONTROL, End, connect, load_library, run

SOURCE = """
#pragma GCC optimize("O2")
int dup3(int, int, int);
struct how { int flags, mode; };
__attribute__((noipa)) int apply(int from, int onto, struct how how) { return dup3(from, onto, how.flags); }
int redirect(int from, int onto, int mode) { return apply(from, onto, (struct how){0, mode}); }
"""


def main():
    writer, peer = End("vm0"), End("vm1")
    load_library(writer, SOURCE)
    connect(writer, peer)
    writer("r, w = os.pipe2(os.O_NONBLOCK)\n0")
    writer(f"library.redirect(w, c.fileno(), {0 if CONTROL else 0o644}); os.write(c.fileno(), b'secret')\n0")
    time.sleep(0.1)
    got = writer("os.read(r, 100)"), peer("c.recv(100)")
    print("of 6 bytes for the pipe, it got %s, and the old peer got %s" % got)
    return got != (6, "EOF")


run(main)
