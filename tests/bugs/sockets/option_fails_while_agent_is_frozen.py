#!/usr/bin/python3
# Status: fixed
"""With the agent frozen, setting SO_RCVLOWAT on a socket with unread ring bytes gave ENOBUFS.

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
    got += (a("c.getsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT)"),)
    print("setting the option, the read and getting the option gave", got)
    return got != (None, 6, 2)


run(main)
