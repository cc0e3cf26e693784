#!/usr/bin/python3
# Status: fixed
"""After a reset, a client dials again on the same descriptor, and reads the OLD connection's unread bytes
as the new one's answer.

A socket whose connect was non-blocking (any with a time-out, in Python) needs no AF_UNSPEC for this: the
first connect after the reset reports the error and disconnects, which empties the kernel's queue, and the
next one dials. So a plain "retry connect" loop does it.

Control: the old connection has no unread bytes.
"""

import socket
import struct
import time

from rig.ends import ADDRESS, LISTENER, PORT, attempt, meet, run


def dial(address):
    s = socket.socket()
    s.settimeout(5)  # so the connect is a non-blocking one, which SO_ERROR confirms
    s.connect(address)
    return s


def server(s, trigger):
    if trigger:
        s.send(b"OLD answer")
    s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    s.close()
    meet()
    s = LISTENER.accept()[0]
    s.send(b"NEW answer")
    meet()


def client(s, trigger):
    meet()
    time.sleep(0.2)
    tries = [attempt(s.connect, (ADDRESS, PORT)) or "connected" for _ in range(2)]
    meet()
    time.sleep(0.1)
    return f"{tries}, then {attempt(s.recv, 100)}"


def is_right(said):
    return said.endswith("then b'NEW answer'")


run(is_right)
