#!/usr/bin/python3
# Status: open
# Fault: A forked child that has closed a socket hears of its unread ring bytes up to 2 s late, if the parent adds it to their epoll set afterwards.
# Harm: delay
# Rank: 91
# Why: Nobody asks for the recall, so the bytes wait until the agent finds that they stand still.
"""A parent forks on unread ring bytes, and then adds that socket to their epoll set. The child closes its copy of the socket and
waits on the set. It gets no event until the agent recalls the ring.

`control` has the child keep its copy.
"""

import os
import select

from rig.pair import CONTROL, End, connect, need_ring_bytes, run


def count_childs_events(c, closes):
    loop, (gate, opener) = select.epoll(), os.pipe()
    if (child := os.fork()) == 0:
        os.read(gate, 1)
        if closes:
            c.close()
        os._exit(len(loop.poll(0)))
    loop.register(c, select.EPOLLIN), os.write(opener, b"x")
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    a("c.send(b'request')")
    need_ring_bytes(b)
    print("the child's events:", events := b(f"count_childs_events(c, {not CONTROL})"))
    return events != 1


run(main)
