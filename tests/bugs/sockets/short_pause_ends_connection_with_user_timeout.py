#!/usr/bin/python3
# Status: fixed
"""A client asks to outlast 12 s of silence, by keepalive and TCP_USER_TIMEOUT, as libpq's settings do. It is busy on rings
for longer than that, and then waits for an answer. A pause of 3 s in its peer's VM ends the connection.

`control` leaves the pause out.
"""

import time

from scenarios.keepalive import converse, keep_alive  # noqa: F401 (for the lines that are run)
from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, run


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    b.tell("while c.recv(1) == b'x': c.send(b'x')\n0")
    a("keep_alive(c, idle=1, interval=1, timeout_ms=12000); converse(c, 13); w = background(lambda: c.recv(9))\nc.send(b'??')")
    b.hear()
    need_ring_bytes(b)
    if not CONTROL:
        nw("lab", "pause", "vm1")
        time.sleep(3)
        nw("lab", "resume", "vm1")
    b("c.send(b'answer')")
    print("the read gave", got := a("w(10)"))
    return got != 6


run(main)
