#!/usr/bin/python3
# Status: fixed
"""A socket whose peer was killed on unread ring bytes loses its own address when it changes hands.

The client executes a program, or passes the socket to a child, and the new holder calls getsockname. It gets
0.0.0.0, where TCP gives the address that the connection had. In the control the peer lives.
"""

import os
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
    run,
    start,
    tell,
    verdict,
    wait_to_be_told,
)

SAY_NAME = "import socket, sys; print('after', socket.socket(fileno=int(sys.argv[1])).getsockname())"


def server(port):
    s = accepted(port)
    time.sleep(0.3)
    print("unread", in_ring(s))
    wait_to_be_told()


def client(host, port, way):
    carrier = socket.socketpair()
    if way == "passing" and os.fork() == 0:
        print("after", socket.socket(fileno=socket.recv_fds(carrier[1], 1, 1)[1][0]).getsockname())
        return
    s = connected(host, port)
    s.sendall(b"A" * 1000)
    print("before", s.getsockname())
    wait_to_be_told()
    if way == "exec":
        s.set_inheritable(True)
        os.execv(sys.executable, [sys.executable, "-c", SAY_NAME, str(s.fileno())])
    socket.send_fds(carrier[0], [b"."], [s.fileno()])
    os.wait()


def part(port, way):
    expect(reader := start(0, server, port), "listening")
    writer = start(1, client, address(0), port, way)
    before = expect(writer, "before")
    need_ring(expect(reader, "unread"))
    if not CONTROL:
        reader.kill(), time.sleep(0.3)
    tell(writer)
    print(f"after {way}:")
    return verdict(before, expect(writer, "after"))


run(lambda: part(7000, "exec") | part(7001, "passing"))
