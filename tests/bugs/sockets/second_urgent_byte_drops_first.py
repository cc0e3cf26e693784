#!/usr/bin/python3
# Status: fixed
"""With the agent frozen and the reader busy, a second urgent byte makes the first vanish.

The writer sends 1,000 A's by ring, then X and Y with MSG_OOB, then 500 B's. TCP turns X into an ordinary
byte, since the reader has not reached it. Here X is dropped, with no error. The control leaves the agent
running. Refusing Y until the agent is back loses nothing, and counts as right.
"""

import errno
import socket
import time

from scenarios.parts import late_reader
from rig.roles import (
    CONTROL,
    address,
    connected,
    expect,
    lab,
    need_ring,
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
    s.send(b"X", socket.MSG_OOB), time.sleep(0.1)
    try:
        s.send(b"Y", socket.MSG_OOB)
        print("tried")
    except OSError as error:
        assert error.errno == errno.ENOBUFS
        print("tried, and was refused"), wait_to_be_told()
        s.send(b"Y", socket.MSG_OOB)
    time.sleep(0.1)
    s.sendall(b"B" * 500)
    s.shutdown(socket.SHUT_WR)
    print("sent")
    wait_to_be_told()


def case():
    expect(reader := start(0, late_reader), "listening")
    writer = start(1, client, address(0))
    need_ring(expect(reader, "unread"))
    CONTROL or lab("pause", "host0")
    tell(writer)
    was_refused = expect(writer, "tried")
    CONTROL or lab("resume", "host0")
    time.sleep(1)
    if was_refused:
        tell(writer)
    expect(writer, "sent")
    tell(reader)
    return verdict("1000 A, 1 X, 500 B, then EOF", expect(reader, "read"))


run(case)
