#!/usr/bin/python3
# Status: fixed
"""With the agent frozen and the reader busy, a second urgent byte is refused.

The writer sends 1,000 A's by ring, then X and Y with MSG_OOB, then 500 B's. TCP turns X into an ordinary
byte, since the reader has not reached it. The send of Y failed with ENOBUFS. The control leaves the
agent running.
"""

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
    for byte in b"X", b"Y":
        try:
            s.send(byte, socket.MSG_OOB), time.sleep(0.1)
        except OSError as error:
            return print("sent nothing:", error)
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
    refusal = expect(writer, "sent")
    CONTROL or lab("resume", "host0")
    if refusal:
        return verdict("sent", f"sent {refusal}")
    time.sleep(1)
    tell(reader)
    return verdict("1000 A, 1 X, 500 B, then EOF", expect(reader, "read"))


run(case)
