#!/usr/bin/python3
# Status: fixed
"""A client reconnects on its descriptor (connect with AF_UNSPEC, then connect), and the new connection's
bytes arrive out of order, with no error. It takes only that the OLD connection once had a hand-back: here a
helper outside Nearwire inherited it with a byte unread.

Control: no helper.
"""

import ctypes
import socket
import subprocess

from rig.ends import ADDRESS, LISTENER, PORT, attempt, chat, meet, run


libc = ctypes.CDLL(None, use_errno=True)

DATA = bytes(index % 251 for index in range(2000))


def server(s, trigger):
    s.send(b"y")
    meet()
    attempt(s.recv, 1)
    s = LISTENER.accept()[0]
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    chat(s, False)
    for byte in DATA:
        s.send(bytes([byte]))
    meet()
    s.close()


def client(s, trigger):
    meet()
    if trigger:
        subprocess.run(["true"], pass_fds=[s.fileno()], env={})
    s.recv(100)
    assert libc.connect(s.fileno(), bytes(16), 16) == 0  # AF_UNSPEC
    s.connect((ADDRESS, PORT))
    chat(s, True)
    meet()
    got = b"".join(iter(lambda: s.recv(4096), b""))
    wrong = [index for index in range(len(got)) if got[index] != DATA[index]]
    return f"{len(got)} bytes, " + (f"{len(wrong)} out of place, from {wrong[0]} on" if wrong else "in order")


def is_right(said):
    return said == "2000 bytes, in order"


run(is_right)
