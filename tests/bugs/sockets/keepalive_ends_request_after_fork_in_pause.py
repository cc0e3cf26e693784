#!/usr/bin/python3
# Status: fixed
"""A client sends a request to a paused VM, and forks a child that exits at once. On TCP the request is in flight, so no
probe is sent, and the connection outlasts the pause. Probes that went unanswered would end it.

`control` does not fork.
"""

from scenarios.keepalive import keep_alive  # noqa: F401 (for the lines that are run)
from rig.pair import CONTROL, End, connect, nw, run

FORK = "os.waitpid(os.fork() or os._exit(0), 0)"


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    nw("lab", "pause", "vm1")
    a("c.send(b'?')")
    CONTROL or a(FORK)
    a("keep_alive(c, idle=1, interval=1, count=8)\nw = background(lambda: c.recv(9))\n0")
    a("w(15)")
    nw("lab", "resume", "vm1")
    b("c.send(b'answer')")
    print("the read gave", got := a("w(19)"))
    return got != 6


run(main)
