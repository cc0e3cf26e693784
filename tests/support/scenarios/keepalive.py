"""A client with keepalive, and its server."""

import socket
import time


def keep_alive(c, idle, interval, count=9, timeout_ms=0):
    c.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    names = socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_KEEPCNT, socket.TCP_USER_TIMEOUT
    for name, value in zip(names, (idle, interval, count, timeout_ms)):
        c.setsockopt(socket.IPPROTO_TCP, name, value)


def converse(c, seconds):
    """The peer must echo."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        c.send(b"x"), c.recv(1), time.sleep(0.01)
