#!/usr/bin/python3
# Status: fixed
"""With the agent frozen, a parent forks on two connections' unread ring bytes, and adds one of them to their epoll set. The child's
wait must tell of that one, if only by an error, and the other must keep its bytes. The writer waits for its answers.

`control` leaves the agent running.
"""

import os
import select

from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, outcome, run


def childs_verdict(added, other):
    loop, (gate, opener) = select.epoll(), os.pipe()
    if (child := os.fork()) == 0:
        os.read(gate, 1)
        os._exit((len(loop.poll(2)) != 1) + 2 * (outcome(lambda: other.recv(9)) != 7))
    loop.register(added, select.EPOLLIN), os.write(opener, b"x")
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])


def main():
    a, b = End("vm0"), End("vm1")
    for name in "other", "added":
        connect(a, b)
        a(f"{name} = c\nc.send(b'request')"), b(f"{name} = c\n0")
        need_ring_bytes(b)
    if not CONTROL:
        nw("lab", "pause", "host0")
    a("background(lambda: select.select([other, added], [], []))\n0")
    verdict = b("childs_verdict(added, other)")
    print("the child", ["is right", "has no event", "lost the other", "has no event, and lost the other"][verdict])
    return verdict != 0


run(main)
