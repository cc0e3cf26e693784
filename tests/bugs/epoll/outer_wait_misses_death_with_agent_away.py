#!/usr/bin/python3
# Status: fixed
"""A set has a watch with no events, and the program waits on that set from outside. With the agent frozen, the peer is killed on
unread ring bytes. The wait goes on.

`control` leaves the agent running.
"""

from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, run


def main():
    pairs = {outer: (End("vm0"), End("vm1")) for outer in ("poll", "epoll")}
    for outer, (a, b) in pairs.items():
        connect(a, b)
        a(f"e = select.epoll(); e.register(c, 0); outer = select.{outer}(); outer.register(e, select.POLLIN)\n0")
        a("w = background(lambda: len(outer.poll()))\nc.send(b'request')")
        need_ring_bytes(b)
    CONTROL or nw("lab", "pause", "host0")
    for _, b in pairs.values():
        b.kill()
    print("the waits gave", came := [a("w(15)") for a, _ in pairs.values()])
    return "BLOCKED" in came


run(main)
