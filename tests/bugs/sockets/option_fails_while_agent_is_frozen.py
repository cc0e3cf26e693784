#!/usr/bin/python3
# Status: open
# Fault: While the agent is frozen, setting `SO_RCVLOWAT` on a socket with unread ring bytes gives `ENOBUFS` after 5 s.
# Harm: results
# Rank: 50
# Why: Only the agent has the right to put bytes into the kernel's queue.
"""With the agent frozen, an option that needs the kernel to have the unread ring bytes gives ENOBUFS.

`control` leaves the agent running.
"""

from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, run


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    b("c.send(b'unread')")
    need_ring_bytes(a)
    if not CONTROL:
        nw("lab", "pause", "host0")
    got = a("c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 2)"), a("c.recv(9)")
    print("the option and the read gave", got)
    return got != (None, 6)


run(main)
