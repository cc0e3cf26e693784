#!/usr/bin/python3
# Status: fixed
"""A process reads a clean end of file on a connection that was reset, and no call of any process reports an
error.

A parent forks a child that will read the answer, and makes one long blocking send. The peer closes on
unread bytes. The send returns a short count, as on TCP. There the child then gets ECONNRESET. On rings it
gets EOF.

`control` makes a send that ends before the reset.
"""

import os
import time

from rig.pair import CONTROL, End, connect, outcome, run


def fork_reader():
    global go, answer
    r, go = os.pipe()
    answer, w = os.pipe()
    if not os.fork():
        os.read(r, 1)
        os.write(w, str(outcome(lambda: c.recv(1))).encode())  # noqa: F821 (made by connect)
        os._exit(0)


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    a("fork_reader(); w = background(lambda: c.send(bytes(%d)))\n0" % (1000 if CONTROL else 60 << 20))
    time.sleep(1)
    b("c.close()")
    sent = a("w()")
    got = a("os.write(go, b'x')\nos.read(answer, 99).decode()")
    print("the send gave %s; the child expected ECONNRESET, got %s" % (sent, got))
    return got != "ECONNRESET"


run(main)
