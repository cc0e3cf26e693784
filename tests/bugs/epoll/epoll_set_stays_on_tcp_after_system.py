#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel, backstop
"""A server whose epoll set lacks EPOLL_CLOEXEC runs a command. The set's connections never returned to rings.

They must, where the kernel's hook is attached.

Control: the set has EPOLL_CLOEXEC.
"""

import os
import select
import socket
import struct

from rig.ends import PLAIN, chat, meet, run


def segments(s):
    return struct.unpack_from("I", s.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160), 152)[0]


def server(s, trigger):
    loop = select.epoll()
    os.set_inheritable(loop.fileno(), trigger)
    loop.register(s, select.EPOLLIN)
    os.system("true")
    meet()
    for _ in range(1 if PLAIN else 200):
        before = segments(s)
        for _ in range(100):
            loop.poll(), s.send(s.recv(1))
        if PLAIN or segments(s) == before:
            return s.close() or "as fast as it can be"
    return s.close() or "on TCP"


def client(s, trigger):
    meet()
    try:
        chat(s, True, 20001)
    except OSError:
        pass


run(lambda said: said == "as fast as it can be")
