#!/usr/bin/python3
# Status: fixed
"""A program under Nearwire that takes a socket with pidfd_getfd reads old bytes a second time, and misses
the new ones.

A server has 1,000 unread bytes (A) in its ring and an idle forked child, and calls system(). The child
exits. The server reads the A's, and after some hundred round trips is on rings again. The peer sends 500
B's and shuts down. Another process, under Nearwire too, takes the socket with pidfd_getfd. It reads the
1,000 A's again, and then EOF. The control has no idle child.
"""

import ctypes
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
    runs,
    start,
    tell,
    verdict,
    wait_to_be_told,
    warm,
)


def client(host):
    s = connected(host)
    s.sendall(b"A" * 1000)
    wait_to_be_told()
    warm(s, True, 600)
    s.sendall(b"B" * 500)
    s.shutdown(socket.SHUT_WR)
    wait_to_be_told()


def server(control):
    s = accepted()
    s.set_inheritable(True)
    time.sleep(0.2)
    print("unread", in_ring(s))
    go = os.pipe()
    if not control and os.fork() == 0:
        os.read(go[0], 1)
        os._exit(0)
    os.system("true")
    os.write(go[1], b".")
    control or os.wait()
    print("first", runs(s.recv(1000, socket.MSG_WAITALL)))
    warm(s, False, 600)
    time.sleep(0.2)
    print("holding", os.getpid(), s.fileno())
    wait_to_be_told()


def taker(pid, descriptor):
    taken = ctypes.CDLL(None, use_errno=True).syscall(438, os.pidfd_open(pid), descriptor, 0)  # pidfd_getfd
    print("read", read_to_end(taken) if taken >= 0 else os.strerror(ctypes.get_errno()))


def case():
    expect(holder := start(0, server, CONTROL), "listening")
    writer = start(1, client, address(0))
    need_ring(expect(holder, "unread"))
    print("the server read:", expect(holder, "first"))
    tell(writer)
    pid, descriptor = map(int, expect(holder, "holding").split())  # by now the connection may be on TCP
    return verdict("500 B, then EOF", expect(start(0, taker, pid, descriptor), "read"))


run(case)
