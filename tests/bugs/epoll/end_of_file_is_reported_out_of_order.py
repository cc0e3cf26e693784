#!/usr/bin/python3
# Status: fixed
"""A peer closes one connection, and then writes to another. One epoll wait reports both, but the bytes come first, where the
kernel has the end of file first. `control` writes to the first connection in place of the close.
"""

import time

from scenarios.kills import connect_with_bytes_unread
from rig.pair import CONTROL, End, need_ring_bytes, run


def connect_on_rings(reader, peer):
    connect_with_bytes_unread(reader, peer)
    reader("c.recv(99)"), peer("c.recv(99)")


def main():
    reader, peer = End("vm0"), End("vm1")
    connect_on_rings(reader, peer)
    reader("first = c\n0"), peer("first = c\n0")
    connect_on_rings(reader, peer)
    reader("e = select.epoll(); e.register(first, select.EPOLLIN); e.register(c, select.EPOLLIN)\ne.poll(0)")
    peer("first.send(b'!')" if CONTROL else "first.close()")
    time.sleep(0.5)
    peer("c.send(b'!')")
    need_ring_bytes(reader)
    print("the wait reports", order := reader("['end' if each == first.fileno() else 'bytes' for each, _ in e.poll(0)]"))
    return order != ["end", "bytes"]


run(main, eager=True)
