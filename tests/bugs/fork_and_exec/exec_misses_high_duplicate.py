#!/usr/bin/python3
# Status: fixed
"""After exec, a socket's descriptor above 2,047 reads past the unread ring bytes, if it has a low one too.

A server has a connection at descriptor 3000, with 1,000 unread bytes in its ring. It copies that to
descriptor 9, and executes a program under Nearwire. The program reads descriptor 3000, and gets only the
later bytes and a clean EOF. The control makes no copy.
"""

import os
import resource
import socket
import sys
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
    role_command,
    run,
    start,
    tell,
    verdict,
    wait_to_be_told,
)


HIGH = 3000


def client(host):
    s = connected(host)
    s.sendall(b"A" * 1000)
    wait_to_be_told()
    s.sendall(b"B" * 500)
    s.shutdown(socket.SHUT_WR)
    print(read_to_end(s.fileno()))


def successor():
    print("started")
    print("read", read_to_end(HIGH))


def server(control):
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard, 16384), hard))
    with accepted() as s:
        os.dup2(s.fileno(), HIGH)
    time.sleep(0.2)
    print("unread", in_ring(HIGH))
    if not control:
        os.dup2(HIGH, 9)
    os.execv(sys.executable, role_command(successor))


def case():
    expect(reader := start(0, server, CONTROL), "listening")
    writer = start(1, client, address(0))
    need_ring(expect(reader, "unread"))
    expect(reader, "started")
    tell(writer)
    return verdict("1000 A, 500 B, then EOF", expect(reader, "read"))


run(case)
