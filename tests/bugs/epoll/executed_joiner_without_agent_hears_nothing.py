#!/usr/bin/python3
# Status: open
# Fault: With no agent, a program that gets an epoll set through `exec` can hear nothing of unread ring bytes there.
# Harm: delay
# Rank: 90
# Why: Only the writer and the agent can recall the ring, and that writer is idle.
"""With the agent frozen, a parent forks on unread ring bytes, and adds that socket to their epoll set. The child executes a program
under Nearwire, which keeps both and waits on the set. It hears of neither the bytes nor an error.

`control` leaves the agent running.
"""

import os
import select
import sys

from rig.pair import CONTROL, End, NotSetUp, connect, need_ring_bytes, nw, run

WAIT = "import select, sys; sys.exit(10 + len(select.epoll.fromfd(int(sys.argv[1])).poll(2)))"


def count_heirs_events(c):
    loop, (gate, opener) = select.epoll(), os.pipe()
    if (child := os.fork()) == 0:
        os.read(gate, 1)
        c.set_inheritable(True), os.set_inheritable(loop.fileno(), True)
        os.execv(sys.executable, [sys.executable, "-c", WAIT, str(loop.fileno())])
    loop.register(c, select.EPOLLIN), os.write(opener, b"x")
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) - 10


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    a("c.send(b'request')")
    need_ring_bytes(b)
    if not CONTROL:
        nw("lab", "pause", "host0")
    print("the next program's events:", events := b("count_heirs_events(c)"))
    if events < 0:
        raise NotSetUp("the next program failed")
    return events != 1


run(main)
