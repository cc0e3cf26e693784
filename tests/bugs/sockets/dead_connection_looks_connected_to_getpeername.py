#!/usr/bin/python3
# Status: fixed
"""half a second after its peer has died on unread ring bytes, getpeername, which pools use as a check,
still says that the socket is connected. On TCP it gives ENOTCONN.

Control: an SO_ERROR check comes first.
"""

import os
import socket
import time

from rig.ends import SIDE, attempt, meet, run


def server(s, trigger):
    meet()
    os._exit(0)


def client(s, trigger):
    s.send(b"abc")
    meet()
    SIDE.recv(1)  # until the server has exited
    time.sleep(0.5)
    if not trigger:
        s.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
    return f"getpeername: {attempt(s.getpeername)}"


def is_right(said):
    return said == "getpeername: ENOTCONN"


run(is_right)
