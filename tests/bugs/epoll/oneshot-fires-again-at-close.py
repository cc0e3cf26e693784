#!/usr/bin/python3
# Status: fixed
"""An EPOLLONESHOT registration that has fired, and was never armed again, gives a second event (EPOLLHUP)
to another thread while the first thread closes the socket. In a thread pool that is a use after free. No
fault is needed.

Control: EPOLL_CTL_DEL before the close.
"""

import select
import socket
import struct
import threading
import time

from rig.ends import ADDRESS, PLAIN, PORT, SIDE, attempt, meet, run


def server(s, trigger):
    import ctypes
    import itertools
    import random

    libc, loop, armed, twice = ctypes.CDLL(None), select.epoll(), {}, []
    listener, tokens = socket.create_server(("", PORT + 1)), itertools.count(1)

    def arm(operation, token, c):
        armed[token] = c
        libc.epoll_ctl(
            loop.fileno(),
            operation,
            c.fileno(),
            struct.pack("=IQ", select.EPOLLIN | select.EPOLLONESHOT, token),
        )

    def work():
        while True:
            for token, mask in loop.poll(-1, 1):
                if (c := armed.pop(token, None)) is None:
                    twice.append(f"TWICE: connection {token} gave events {mask:#x} while it was not armed")
                elif attempt(c.recv, 1) == b"x":
                    c.send(b"x")
                    arm(3, token, c)
                else:
                    attempt(c.shutdown, socket.SHUT_WR)
                    sum(range(random.randrange(2000)))
                    if not trigger:
                        loop.unregister(c)
                    c.close()

    def accept():
        for token in tokens:
            arm(1, token, listener.accept()[0])

    for job in (accept, work, work, work, work):
        threading.Thread(target=job, daemon=True).start()
    meet()
    until = time.time() + (60 if trigger and not PLAIN else 12)
    while time.time() < until and not twice:
        time.sleep(0.1)
    SIDE.send(b"e")
    return twice[0] if twice else f"no second event in {next(tokens)} connections"


def client(s, trigger):
    def connect():
        while True:
            with socket.create_connection((ADDRESS, PORT + 1)) as c:
                for _ in range(60):
                    c.send(b"x"), c.recv(1)
                c.send(b"q"), c.recv(1)

    meet()
    threading.Thread(target=attempt, args=(connect,), daemon=True).start()
    SIDE.recv(1)


def is_right(said):
    return said.startswith("no second event")


run(is_right)
