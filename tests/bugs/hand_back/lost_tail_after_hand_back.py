#!/usr/bin/python3
# Status: fixed
"""A writer sends 600 KB and closes, with no error. The reader is slow to start, passes its socket to a
worker over a Unix socket, and the worker reads. It gets the first 200 KB or so, and then blocks for ever:
no more bytes, no EOF and no error. No fault is involved. On plain TCP, or without the pass, all bytes and
the EOF arrive at once.

`control` reads without passing the socket. `plain` passes it with no Nearwire.
"""

import os
import socket
import sys
import time

from rig.roles import CONTROL, NotSetUp, expect, hear, nw, run, start, tell
from rig.warming import rounds_onto_rings

SIZE = 600000


def read_all(c):
    got = 0
    while d := c.recv(1 << 16):
        got += len(d)
        print(got)
    print("EOF", got)


def role(what, *a):
    if what == "writer":
        if a[0] == "quick":
            open("/proc/sys/net/ipv4/tcp_rto_max_ms", "w").write("10000")
        listener = socket.create_server(("", 7000))
        print("listening")
        c = listener.accept()[0]
        while c.recv(1) == b"x":
            c.sendall(b"x")
        c.sendall(bytes(SIZE))
        c.close()
        print("closed")
        time.sleep(900)
    if what == "reader":
        mine, theirs = socket.socketpair()
        if os.fork() == 0:
            read_all(socket.socket(fileno=socket.recv_fds(theirs, 1, 1)[1][0]))
            os._exit(0)
        c = socket.create_connection((a[0], 7000))
        for _ in rounds_onto_rings(c, 300):
            c.sendall(b"x")
            c.recv(1)
            time.sleep(0.001)
        print("warm")
        input()
        c.sendall(b"g")
        input()
        if a[1] == "pass":
            socket.send_fds(mine, [b"x"], [c.fileno()])
            c.close()
            os.wait()
        else:
            read_all(c)


def main():
    plain, slow = sys.argv[1:2] == ["plain"], sys.argv[1:2] == ["slow"]
    w = start(1, role, "writer", "slow" if slow else "quick", plain=plain)
    expect(w, "listening")
    p = start(0, role, "reader", nw("lab", "addr", "vm1"), "keep" if CONTROL else "pass", plain=plain)
    expect(p, "warm")
    if not plain and " shm " not in nw("ss", "vm0"):
        raise NotSetUp("the connection is not on rings")
    tell(p)
    expect(w, "closed")
    time.sleep(250 if slow else 18)
    tell(p)
    last = "0"
    while not last.startswith("EOF") and (line := hear(p, 110 if slow else 20)) not in ("", "SILENT"):
        last = line
    print("expected: %d bytes and then EOF" % SIZE)
    if last == "EOF %d" % SIZE:
        print("got that")
        return 0
    print("got: %s bytes, and then a read that stays blocked" % last)
    for vm in "vm0", "vm1":
        print(" sockets in", vm + ":", nw("lab", "exec", "--plain", vm, "--", "ss", "-Htno") or "none")
    return 1


run(main, 1, 2)
