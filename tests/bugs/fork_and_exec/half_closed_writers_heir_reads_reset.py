#!/usr/bin/python3
# Status: fixed
"""With the agent frozen, a writer that has shut down passes its socket on. The next holder reads the peer's clean close
as a reset, if the peer was slow to read and sends nothing.

`control` leaves the agent running.
"""

import socket

from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, run


def pass_on(c):
    """It is closed before it arrives, so the process meets it as a new one."""
    mine, theirs = socket.socketpair()
    with c:
        socket.send_fds(mine, [b"x"], [c.fileno()])
    return socket.socket(fileno=socket.recv_fds(theirs, 1, 1)[1][0])


def main():
    writer, reader = End("vm0"), End("vm1")
    connect(writer, reader)
    writer("c.send(b'unread')")
    need_ring_bytes(reader)
    CONTROL or nw("lab", "pause", "host0")
    writer("c.shutdown(socket.SHUT_WR); c = pass_on(c)\n0")
    reader("c.recv(99); c.close()\n0")
    print("the next holder read", end := writer("c.recv(1)"))
    return end != "EOF"


run(main)
