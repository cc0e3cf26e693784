#!/usr/bin/python3
# Status: open
# Fault: Keepalive ends a connection whose request waits in a ring for a paused VM, if the client forks and only then turns keepalive on. So it does if the fork comes within a second of the request, and the pause outlasts a keepalive of two minutes or more.
# Harm: reset
# Rank: 38
# Why: The fork makes the socket leave its slot with nothing in flight, and only a socket with a slot resends its last byte.
"""A client sends a request to a paused VM, and forks a child that exits at once. On TCP the request is in flight, so no
probe is sent, and the connection outlasts the pause. Here the probes go unanswered, and end it.

`control` does not fork.
"""

from scenarios.keepalive import keep_alive  # noqa: F401 (for the lines that are run)
from rig.pair import CONTROL, End, connect, nw, run
from rig.verdict import Missed

FORK = "began = time.monotonic()\nos.waitpid(os.fork() or os._exit(0), 0)\ntime.monotonic() - began"


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    nw("lab", "pause", "vm1")
    a("c.send(b'?')")
    if not CONTROL and a(FORK) > 0.9:
        raise Missed("a fork that has waited so long for the agent resends the last byte")
    a("keep_alive(c, idle=1, interval=1, count=8)\nw = background(lambda: c.recv(9))\n0")
    a("w(15)")
    nw("lab", "resume", "vm1")
    b("c.send(b'answer')")
    print("the read gave", got := a("w(19)"))
    return got != 6


run(main)
