#!/usr/bin/python3
# Status: open
# Fault: Another process puts a socket in a BPF map just as a hand-back refills it with unacknowledged bytes. If the map redirects sends, the peer reads those bytes out of order before it gets a reset.
# Harm: bytes
# Rank: 93
# Why: Only a send can refill a send queue.
"""As late_map_misdirects_hand_back.py, but the server has written more than the client has room for.

Control: the sockets stay out of the map.
"""

import contextlib
import random
import socket

from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import need
from scenarios.mapped_refill import ForeignMap, Holder, held_hand_back

STREAM = random.Random(0).randbytes(64 << 20)


def write_all_that_fits(c):
    sent = 0
    with contextlib.suppress(BlockingIOError):
        while sent < len(STREAM):
            sent += c.send(STREAM[sent : sent + 65536], socket.MSG_DONTWAIT)
    return sent


def reads_in_order(c):
    came = b""
    with contextlib.suppress(BlockingIOError, ConnectionResetError):
        while more := c.recv(1 << 20, socket.MSG_DONTWAIT):
            came += more
    return bool(came) and STREAM.startswith(came)


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    holders = Holder(server), Holder(client)
    client("c.send(b'request')"), need_ring_bytes(server)
    need(server("write_all_that_fits(c)") < len(STREAM), "the client had room for everything")
    foreign = ForeignMap("redirect")
    with held_hand_back(server):
        for holder in holders * (not CONTROL):
            foreign.add(holder)
    print("the client read its bytes in order:", is_right := client("reads_in_order(c)"))
    return not is_right


run(main)
