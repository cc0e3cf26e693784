#!/usr/bin/python3
# Status: fixed
"""A server limits its unsent bytes with TCP_NOTSENT_LOWAT, and writes until its client, which reads nothing, holds it up. TCP
then never calls the socket writable. Here it does so after 200 ms, since a third of the send buffer or less is free, but the
kernel holds to the limit and refuses the write.

`control` sets no limit. `plain` is on plain TCP.
"""

import select
import socket
import struct
import time

from rig.pair import CONTROL, End, connect, fill, outcome, run

SO_MEMINFO = 55


def buffer_and_use(c):
    return struct.unpack("6I", c.getsockopt(socket.SOL_SOCKET, SO_MEMINFO, 24))[3::2]


def fill_to_limit(c):
    """The limit ends up at about three quarters of whatever size the kernel has given the buffer."""
    c.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, 128 << 10)
    fill(c)
    for limit in range(128 << 10, 8 << 20, 32 << 10):
        c.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, limit)
        while outcome(lambda: c.send(bytes(16384), socket.MSG_DONTWAIT)) != "EAGAIN":
            pass
        time.sleep(0.02)
        size, used = buffer_and_use(c)
        if 4 * used > 3 * size:
            return


def refused_writes(c):
    results = [outcome(lambda: c.send(bytes(1 << 20), socket.MSG_DONTWAIT)) for _ in range(5) if is_writable_later(c)]
    return results.count("EAGAIN")


def is_writable_later(c):
    time.sleep(0.5)
    return select.select([], [c], [], 0)[1]


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    if not CONTROL:
        server("fill_to_limit(c)")
    server("fill(c)")
    refused = server("refused_writes(c)")
    print(f"writable and then EAGAIN: {refused} of 5 times; the buffer and its use: {server('buffer_and_use(c)')}")
    return refused > 0


run(main)
