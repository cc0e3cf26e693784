#!/usr/bin/python3
# Status: fixed
"""A thread that waits in select() for room on a half-closed connection is never woken, not even by
shutdown().

The peer has shut down its own direction and reads a bulk stream. The writer gets EAGAIN and selects for
writing, with no timeout. Another thread calls shutdown(SHUT_RDWR), the usual way to wake it. On TCP select
returns at once and the write gives EPIPE.

`control` has a peer that does not shut down.
"""

import select
import socket
import time

from rig.pair import CONTROL, End, connect, run


def write_all(c):
    global waiting_since
    c.setblocking(False)
    data = bytes(1 << 20)
    while True:
        try:
            c.send(data)
        except BlockingIOError:
            waiting_since = time.time()
            select.select([], [c], [])
            waiting_since = None


def stop_writer():
    while not (t := waiting_since) or time.time() - t < 0.003:
        time.sleep(0.001)
    c.shutdown(socket.SHUT_RDWR)  # noqa: F821 (made by connect)


def main():
    a, b = End("vm0"), End("vm1")
    for trial in range(12):
        connect(a, b)
        if not CONTROL:
            b("c.shutdown(socket.SHUT_WR)")
        a("waiting_since = None; w = background(lambda: write_all(c))\n0")
        b("for _ in range(3000): c.recv(65536, socket.MSG_WAITALL)\n0")  # and then it pauses
        got = a("stop_writer()\nw(5)")
        b("c.close()")
        if got != "EPIPE":
            print(
                "trial %d: expected EPIPE, got %s; after the peer has closed too: %s"
                % (trial, got, a("w(3)"))
            )
            return 1
    print("the writer woke every time")
    return 0


run(main)
