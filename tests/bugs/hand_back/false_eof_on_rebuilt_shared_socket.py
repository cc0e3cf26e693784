#!/usr/bin/python3
# Status: fixed
"""A client whose socket was once passed on, and that has forked, reads a clean EOF after its peer died on
its bytes.

The client has passed its socket once with SCM_RIGHTS, is on rings again, has an idle child and uses
keepalive. The server sends 30,000 bytes, part of them over TCP, and is killed with the client's 1,000 bytes
unread. The client is busy until its keepalive has drawn a reset (TCP_LINGER2 on the server shortens that
from 60 s to 1 s). It then reads the 30,000 bytes and a clean EOF; TCP gives ECONNRESET. The control never
passes the socket.
"""

import os
import socket
import time

from rig.roles import (
    CONTROL,
    accepted,
    address,
    connected,
    expect,
    in_ring,
    need_ring,
    read_to_end,
    run,
    start,
    tell,
    verdict,
    wait_to_be_told,
    warm,
)


def client(host, control):
    s = connected(host)
    time.sleep(0.2)
    print("unread", in_ring(s))
    if not control:
        one, other = socket.socketpair()
        socket.send_fds(one, [b"."], [s.fileno()]), s.close()
        s = socket.socket(fileno=socket.recv_fds(other, 1, 1)[1][0])
    s.recv(10, socket.MSG_WAITALL)
    s.send(b"x"), s.recv(1)
    warm(s, True, 600)
    s.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name in socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL:
        s.setsockopt(socket.IPPROTO_TCP, name, 1)
    if os.fork() == 0:
        time.sleep(60)
    s.sendall(b"A" * 1000)
    wait_to_be_told()
    print("read", read_to_end(s.fileno()))


def server():
    s = accepted()
    s.sendall(b"." * 10)
    s.send(s.recv(1))  # The next option would recall those bytes.
    s.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 32768)
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_LINGER2, 1)
    warm(s, False, 600)
    time.sleep(0.2)
    s.sendall(b"B" * 30000)
    time.sleep(0.2)
    print("unread", in_ring(s))
    time.sleep(60)


def case():
    expect(dying := start(0, server), "listening")
    survivor = start(1, client, address(0), CONTROL)
    need_ring(expect(survivor, "unread"))
    expect(dying, "unread")  # by now the connection may be on TCP
    dying.kill(), time.sleep(5)
    tell(survivor)
    return verdict("30000 B, then ECONNRESET", expect(survivor, "read"))


run(case)
