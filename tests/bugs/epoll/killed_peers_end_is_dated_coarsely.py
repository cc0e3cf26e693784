#!/usr/bin/python3
# Status: open
# Fault: On a connection with no ticket, as under QEMU, epoll can report ring bytes ahead of a killed peer's end of file if they come before the agent has heard of the death.
# Harm: results
# Rank: 45
# Why: Without a ticket the kernel does not date a reset, and dates a FIN only to a tick of its clock.
"""One connection's peer is killed, and another then gets ring bytes at once. The agent is frozen meanwhile, as a
late one would be. The kernel reports the end first.

`control` leaves the agent running, and waits for half a second between the two.
"""

import time

from rig.commands import nw
from rig.pair import CONTROL, End, connect, need_ring_bytes, run


def first_event():
    reader, ending, writer = End("vm0"), End("vm1"), End("vm1")
    connect(reader, ending)
    reader("first = c\n0")
    connect(reader, writer)
    reader("e = select.epoll(); e.register(first, select.EPOLLIN); e.register(c, select.EPOLLIN)\ne.poll(0)")
    CONTROL or nw("lab", "pause", "host0")
    ending.kill()
    time.sleep(0.5 if CONTROL else 0)
    writer("c.send(b'!')")
    need_ring_bytes(reader)
    came = reader("'end' if e.poll(0)[0][0] == first.fileno() else 'bytes'")
    CONTROL or nw("lab", "resume", "host0")
    return came


def main():
    print("the waits began with", came := [first_event() for _ in range(3)])
    return "bytes" in came


run(main, options=["--set", "cgroup="])
