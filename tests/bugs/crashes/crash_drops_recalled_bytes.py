#!/usr/bin/python3
# Status: fixed
"""A request has arrived in a ring, and its reader has peeked at it. The reader's VM is paused, the ring is recalled, and the
writer's VM crashes before the pause is over. The reader must get the request before its error, as from TCP's queue.

In `control` the reader is not paused.
"""

from rig.commands import until
from rig.lab import lab
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import need

SENT = "c.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[156:].hex()"


def main():
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    before = writer(SENT)
    writer("c.send(bytes(100))")
    need(reader("c.recv(200, socket.MSG_PEEK)") == 100, "the request has not come")
    need_ring_bytes(reader)
    CONTROL or lab("pause", "vm0")
    until(lambda: writer(SENT) != before, 30, "the agent's recall")
    lab("crash", "vm1")
    CONTROL or lab("resume", "vm0")
    came = [reader("c.recv(200)"), reader("c.recv(200)")]
    print("expected: 100 bytes and ECONNRESET\ncame:    ", came)
    return came != [100, "ECONNRESET"]


run(main)
