#!/usr/bin/python3
# Status: fixed
"""A pause of one second ends a busy ring connection with ETIMEDOUT, seconds later, while its messages are
flowing.

The client has keepalive and TCP_USER_TIMEOUT, as gRPC sets them (scaled down here: idle 2 s, interval 5 s,
time-out 6 s), and exchanges 100 messages a second. Its peer's VM is paused for a second. On TCP no probe is
ever sent, and the connection goes on.

`control` leaves the pause out.
"""

import time

from rig.pair import CONTROL, End, connect, nw, run


def echo(c):
    while byte := c.recv(1):
        c.send(byte)


def ask(c):
    while c.send(b"x") and c.recv(1):
        time.sleep(0.01)


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    b("w = background(lambda: echo(c))\n0")
    a(
        """c.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
for name, value in (socket.TCP_KEEPIDLE, 2), (socket.TCP_KEEPINTVL, 5), (socket.TCP_USER_TIMEOUT, 6000): c.setsockopt(socket.IPPROTO_TCP, name, value)
w = background(lambda: ask(c))
0"""
    )
    time.sleep(1.3)
    if not CONTROL:
        nw("lab", "pause", "vm1")
        time.sleep(1)
        nw("lab", "resume", "vm1")
    got = a("w(10)")
    print("the exchange", "goes on" if got == "BLOCKED" else "ended with %s" % got)
    return got != "BLOCKED"


run(main)
