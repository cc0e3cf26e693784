#!/usr/bin/python3
# Status: fixed
"""With the agent frozen, an epoll watch with no events misses the reset of a peer that is killed on unread
ring bytes.

`control` leaves the agent running.
"""

from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, run


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    a("e = select.epoll(); e.register(c, 0); w = background(lambda: e.poll()[0][1])\nc.send(b'request')")
    need_ring_bytes(b)
    if not CONTROL:
        nw("lab", "pause", "host0")
    b.kill()
    print("the wait gave", got := a("w(4)"))
    return got == "BLOCKED"


run(main)
