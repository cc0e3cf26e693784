#!/usr/bin/python3
# Status: fixed
"""While one process passes a socket on, another holder's getpeername gives ENOTCONN on a healthy
connection.

A server with 1,000 unread ring bytes forks a child that keeps calling getpeername. The server passes the
socket with SCM_RIGHTS. It is a race, so 60 connections are tried. In the control the server reads the bytes
before it passes the socket.
"""

import collections
import errno
import os
import socket
import time

from rig.roles import CONTROL, address, expect, in_ring, need_ring, run, start, verdict, warm


ROUNDS = 60


def client(host):
    for _ in range(ROUNDS):
        with socket.create_connection((host, 7000)) as s:
            for _ in range(2000):
                s.send(b"x"), s.recv(1)
            s.sendall(b"A" * 1000), s.recv(1)


def watch(s):
    seen, until = set(), time.time() + 0.05
    while time.time() < until:
        try:
            s.getpeername()
        except OSError as error:
            seen.add("getpeername gave " + errno.errorcode[error.errno])
    print("seen", " and ".join(sorted(seen)) or "nothing wrong")
    os._exit(0)


def server(control):
    listener = socket.create_server(("", 7000))
    print("listening")
    for _ in range(ROUNDS):
        with warm(listener.accept()[0], False, 2000) as s:
            time.sleep(0.01)
            print("unread", in_ring(s))
            os.fork() or watch(s)
            one, other = socket.socketpair()
            time.sleep(0.01)
            control and s.recv(1000, socket.MSG_WAITALL)
            socket.send_fds(one, [b"."], [s.fileno()])
            os.wait(), one.close(), other.close()
            control or s.recv(1000, socket.MSG_WAITALL)


def case():
    expect(holder := start(0, server, CONTROL), "listening")
    start(1, client, address(0))
    results, in_rings = collections.Counter(), 0
    for _ in range(ROUNDS):
        in_rings += int(expect(holder, "unread"))
        results[expect(holder, "seen")] += 1
    need_ring(in_rings)
    return verdict(
        f"{ROUNDS} x nothing wrong", "; ".join(f"{count} x {what}" for what, count in results.most_common())
    )


run(case)
