#!/usr/bin/python3
# Status: fixed
"""With the agent frozen, a writer that has shut down forks. Its child reads the peer's clean close as a
reset, if the peer sends nothing and the parent makes no further call on the socket.

The control leaves the agent running.
"""

import os
import socket
import time

from rig.roles import (
    CONTROL,
    accepted,
    address,
    connected,
    expect,
    in_ring,
    lab,
    need_ring,
    read_to_end,
    run,
    start,
    tell,
    verdict,
    wait_to_be_told,
)


def client(host):
    s = connected(host)
    s.sendall(b"A" * 1000)
    wait_to_be_told()
    s.shutdown(socket.SHUT_WR)
    if os.fork() == 0:
        print("forked")
        print("read", read_to_end(s.fileno(), 15))
    wait_to_be_told()


def server():
    with accepted() as s:
        time.sleep(0.2)
        print("unread", in_ring(s))
        wait_to_be_told()
        print("read", read_to_end(s.fileno()))


def case():
    expect(reader := start(0, server), "listening")
    writer = start(1, client, address(0))
    need_ring(expect(reader, "unread"))
    CONTROL or lab("pause", "host0")
    tell(writer)
    expect(writer, "forked")
    tell(reader)
    expect(reader, "read 1000 A, then EOF")
    return verdict("nothing, then EOF", expect(writer, "read"))


run(case)
