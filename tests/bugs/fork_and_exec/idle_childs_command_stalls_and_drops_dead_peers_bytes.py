#!/usr/bin/python3
# Status: fixed
"""A busy client forks a child that waits, and returns to rings. The server sends its last words, and is killed on
an unread request. The child runs a command that inherits the socket and reads nothing. Then the client reads.

Control: the child makes one socket call first, so it is not idle.
"""

import os
import select
import socket
import subprocess
import time
from pathlib import Path

from rig.commands import expect, hear, tell, until
from rig.roles import accepted, address, in_ring, need_ring, read_to_end, run, start, verdict
from rig.roles import wait_to_be_told, warm
from rig.verdict import CONTROL

ROUNDS = 1000


def server():
    s = warm(accepted(), False, 2 * ROUNDS)
    wait_to_be_told()
    s.send(b"L" * 100)
    print("sent")
    time.sleep(99)


def client(host, is_idle):
    s = socket.create_connection((host, 7000))
    watched = select.epoll()
    watched.register(s, select.EPOLLIN)
    warm(s, True, 60 + ROUNDS)
    if not (child := os.fork()):
        if not is_idle:
            s.getpeername()
        wait_to_be_told()
        subprocess.run(["/bin/true"], pass_fds=[s.fileno()])
        os._exit(0)
    warm(s, True, ROUNDS).send(b"request")
    print("asked", os.getpid())
    print("unread", in_ring(s))
    os.waitpid(child, 0)
    print(read_to_end(s.fileno()))


def case():
    peer = start(0, server)
    expect(peer, "listening")
    family = start(1, client, address(0), not CONTROL)
    pid = int(expect(family, "asked"))
    tell(peer)
    expect(peer, "sent")
    unread = expect(family, "unread")
    if not CONTROL:
        need_ring(unread)
    peer.kill(), peer.wait()
    until(lambda: " 01 " not in Path(f"/proc/{pid}/net/tcp").read_text(), 15, "the end of the connection")
    tell(family)
    return verdict("100 L, then ECONNRESET", hear(family, 30))


run(case)
