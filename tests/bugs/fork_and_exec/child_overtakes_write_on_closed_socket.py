#!/usr/bin/python3
# Status: fixed
"""A parent closes a socket while one of its threads is blocked in a write to it. Its child then seems to be the only
holder, and takes rings. Bytes that the child writes after that write has returned arrive before the write's.

Control: the parent keeps the socket open.
"""

import os
import socket
import threading
import time

from rig.ends import SIDE, attempt, meet, run

CHATTER = 3000


def take(s, count):
    got = b""
    while len(got) < count:
        got += s.recv(count - len(got))
    return got


def fill(s):
    sent = 0
    for size in 65536, 65536, 1, 1:
        while isinstance(count := attempt(s.send, bytes(size), socket.MSG_DONTWAIT), int):
            sent += count
        time.sleep(0.3)
    return sent


def client(s, trigger):
    orders, boss = socket.socketpair()
    if not os.fork():
        orders.recv(1), take(s, CHATTER), orders.send(b".")
        orders.recv(1), s.send(b"child"), orders.send(b".")
        orders.recv(1), os._exit(0)
    filler = fill(s)
    writer = threading.Thread(target=os.write, args=(s.fileno(), b"parent"))
    writer.start(), time.sleep(0.3)
    if trigger:
        s.close()
    SIDE.send(b"%16d" % filler)
    boss.send(b"."), boss.recv(1), meet()
    writer.join(), meet()
    boss.send(b"."), boss.recv(1), meet()
    meet(), boss.send(b".")


def server(s, trigger):
    filler = int(SIDE.recv(16))
    for _ in range(CHATTER):
        s.send(b"x"), time.sleep(0.0003)
    meet()
    take(s, filler), meet(), meet()
    s.settimeout(5)
    got = s.recv(len(b"child"))
    if got != b"child":
        got += take(s, len(b"parentchild") - len(got))
    meet()
    return got


run(lambda said: said == "b'parentchild'")
