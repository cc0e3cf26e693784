#!/usr/bin/python3
# Status: fixed
"""One connection's peer is killed, and another then gets ring bytes 10 ms later. The agent is frozen meanwhile, as a
late one would be. The kernel reports the end first. If the bytes come just before the kill, it reports those first.
"""

import time

from rig.commands import nw
from rig.pair import End, connect, need_ring_bytes, run


def first_event(order):
    reader, ending, writer = End("vm0"), End("vm1"), End("vm1")
    connect(reader, ending)
    reader("first = c\n0")
    connect(reader, writer)
    reader("e = select.epoll(); e.register(first, select.EPOLLIN); e.register(c, select.EPOLLIN)\ne.poll(0)")
    nw("lab", "pause", "host0")
    for step in order:
        ending.kill() if step == "end" else writer("c.send(b'!')")
        time.sleep(0.01)
    need_ring_bytes(reader)
    came = reader("'end' if e.poll(0)[0][0] == first.fileno() else 'bytes'")
    nw("lab", "resume", "host0")
    return came


def main():
    print("the waits began with", came := [first_event(order) for order in (("end", "bytes"), ("bytes", "end"))])
    return came != ["end", "bytes"]


run(main)
