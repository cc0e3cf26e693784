#!/usr/bin/python3
# Status: fixed
"""A server restarts (by exec) on an unread request, and its client gets ECONNRESET and dials again on the
same descriptor. The connect succeeds, but the healthy new connection reads a clean end of file in place of
the server's answer, and writes give EPIPE.

Control: the server reads the request, and aborts by SO_LINGER.
"""

import os
import socket
import struct
import sys
import time

from rig.ends import ADDRESS, LISTENER, PORT, attempt, meet, run


def dial(address):
    s = socket.socket()
    s.settimeout(5)  # so the connect is a non-blocking one, which SO_ERROR confirms
    s.connect(address)
    return s


def server(s, trigger):
    meet()
    if not trigger:
        s.recv(100)
        s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    os.set_inheritable(LISTENER.fileno(), True)
    os.execv(
        sys.executable,
        [
            sys.executable,
            "-c",
            f"import socket,time; l=socket.socket(fileno={LISTENER.fileno()}); l.settimeout(3); s=l.accept()[0]; time.sleep(0.8); s.send(b'NEW answer'); time.sleep(1)",
        ],
    )


def client(s, trigger):
    s.send(b"request")
    meet()
    time.sleep(0.3)
    first = attempt(s.recv, 100)
    tries = [attempt(s.connect, (ADDRESS, PORT)) or "connected" for _ in range(2)]
    time.sleep(0.3)
    return f"{first}, {tries}, then {attempt(s.recv, 100)} {attempt(s.send, b'x')}"


def is_right(said):
    return said.endswith("then b'NEW answer' 1")


run(is_right)
