#!/usr/bin/python3
# Status: fixed
# Ringless: The cure keeps a socket that has been taken on TCP.
"""A socket goes on rings although a process under Nearwire has just taken it with pidfd_getfd, and the
taker loses bytes.

A server has a connection that once went through SCM_RIGHTS, so its offer needs the agent's search for other
holders. The search passes while the server is idle. Another process then takes the socket. At its next
calls the server takes the slot. The taker gets none of the 1,000 bytes that the peer sends later, but it
does get the clean EOF that follows them. In the control the socket is taken before the search.
"""

import ctypes
import os
import socket
import time

from rig.roles import (
    CONTROL,
    address,
    expect,
    in_ring,
    read_to_end,
    run,
    start,
    tell,
    verdict,
    wait_to_be_told,
    warm,
)


MESSAGES = 400


def client(host):
    s = socket.create_connection((host, 7000))
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    wait_to_be_told()
    [s.recv(1) for _ in range(MESSAGES)]  # which makes this end's offer
    print("offered")
    wait_to_be_told()
    warm(s, True)
    s.sendall(b"A" * 1000)
    s.shutdown(socket.SHUT_WR)
    wait_to_be_told()


def server():
    listener = socket.create_server(("", 7000))
    print("listening")
    one, other = socket.socketpair()
    with listener.accept()[0] as s:
        socket.send_fds(one, [b"."], [s.fileno()])
    s = socket.socket(fileno=socket.recv_fds(other, 1, 1)[1][0])
    time.sleep(0.1)
    [s.send(b".") for _ in range(MESSAGES)]
    print("holding", s.fileno())
    wait_to_be_told()
    warm(s, False)
    time.sleep(0.2)
    print("unread", max(in_ring(s), 0))
    wait_to_be_told()


def taker(pid, descriptor):
    taken = ctypes.CDLL(None).syscall(438, os.pidfd_open(pid), descriptor, 0)  # pidfd_getfd
    print("taken" if taken >= 0 else "refused")
    wait_to_be_told()
    print("read", read_to_end(taken))


def case():
    expect(holder := start(0, server), "listening")
    peer = start(1, client, address(0))
    descriptor = int(expect(holder, "holding"))
    if CONTROL:
        expect(second := start(0, taker, holder.pid, descriptor), "taken")
    tell(peer), expect(peer, "offered"), time.sleep(1)
    if not CONTROL:
        expect(second := start(0, taker, holder.pid, descriptor), "taken")
    tell(holder), tell(peer)
    print("bytes unread in the server's ring:", expect(holder, "unread"))
    tell(second)
    return verdict("1000 A, then EOF", expect(second, "read"))


run(case)
