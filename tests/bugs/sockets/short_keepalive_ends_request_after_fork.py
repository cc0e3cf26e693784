#!/usr/bin/python3
# Status: fixed
"""A client with keepalive sends a request to a paused VM, and forks a child that exits at once. On TCP the request is
in flight, so no probe is sent, and the connection outlasts the pause.

`control` does not fork.
"""

from scenarios.keepalive import keep_alive  # noqa: F401 (for the lines that are run)
from rig.pair import CONTROL, End, connect, nw, run


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    nw("lab", "pause", "vm1")
    a("keep_alive(c, idle=100, interval=1, count=8)\nc.send(b'?')")  # so that no probe comes before the fork
    if not CONTROL:
        a("os.waitpid(os.fork() or os._exit(0), 0)\n0")
    a("keep_alive(c, idle=1, interval=1, count=8)\nw = background(lambda: c.recv(9))\n0")
    a("w(15)")
    a("c.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 0)")
    nw("lab", "resume", "vm1")
    b("c.send(b'answer')")
    print("the read gave", got := a("w(19)"))
    return got != 6


run(main)
