#!/usr/bin/python3
# Status: fixed
"""A process that has taken a socket with pidfd_getfd reads a clean EOF although the peer died on unread bytes.

A client writes 1,000 bytes to its ring and makes no further call. The server is killed without reading them.
Another process under Nearwire then takes the client's socket. TCP gives it ECONNRESET. A taker gets the bytes
that are unread at its own end, but nothing of what has become of those that its end has sent. The agent runs
throughout. In the control the socket is taken before the server is killed.
"""

import ctypes
import os
import time

from rig.roles import (
    CONTROL,
    accepted,
    address,
    connected,
    expect,
    read_to_end,
    run,
    start,
    tell,
    verdict,
    wait_to_be_told,
)

PIDFD_GETFD = 438


def server():
    with accepted():
        time.sleep(60)


def client(host):
    s = connected(host)
    time.sleep(0.1)
    s.sendall(b"A" * 1000)
    print("socket", os.getpid(), s.fileno())
    time.sleep(60)


def taker(pid, number):
    descriptor = ctypes.CDLL(None).syscall(PIDFD_GETFD, os.pidfd_open(pid), number, 0)
    print("taken" if descriptor >= 0 else "refused")
    wait_to_be_told()
    print("read", read_to_end(descriptor))


def kill(child):
    child.kill(), child.wait(), time.sleep(0.5)


def case():
    expect(reader := start(0, server), "listening")
    pid, descriptor = map(int, expect(start(1, client, address(0)), "socket").split())
    if not CONTROL:
        kill(reader)
    expect(heir := start(1, taker, pid, descriptor), "taken")
    time.sleep(0.5)
    kill(reader)
    tell(heir)
    return verdict("nothing, then ECONNRESET", expect(heir, "read"))


run(case)
