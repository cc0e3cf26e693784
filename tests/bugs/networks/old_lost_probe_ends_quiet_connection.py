#!/usr/bin/python3
# Status: fixed
"""A short pause loses one keepalive. The connection then carries requests on rings, and goes quiet. Its next keepalive timer
ends it, long after the fault. The settings are gRPC's, scaled down.

`control` leaves the pause out.
"""

import time

from scenarios.keepalive import converse, keep_alive  # noqa: F401 (for the lines that are run)
from rig.pair import CONTROL, End, connect, nw, run


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    b("w = background(lambda: [c.send(byte) for byte in iter(lambda: c.recv(1), b'')])\n0")
    a("keep_alive(c, idle=3, interval=8, timeout_ms=4000); converse(c, 0.1)\n0")
    if not CONTROL:
        nw("lab", "pause", "vm1")
        for _ in range(200):
            time.sleep(0.05)
            if a("c.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 4)[3]"):
                break
        else:
            raise RuntimeError("no probe was lost")
        time.sleep(0.2)
        nw("lab", "resume", "vm1")
    print("the quiet connection gave", got := a("converse(c, 0.3)\nbackground(lambda: c.recv(1))(5)"))
    return got != "BLOCKED"


run(main)
