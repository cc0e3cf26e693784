#!/usr/bin/python3
# Status: fixed
"""A socket with a backlog (its ring is full, and so is its TCP window) is passed to another process over a
Unix socket. The new holder reads the backlog, and then blocks for seconds to minutes although the writer
has megabytes queued. No fault is involved. The stall lasts until the writer's next zero-window probe, so it
grows with the age of the backlog, up to 120 s. On plain TCP the stream flows at once.

`control` reads the same backlog without passing the socket. `plain` passes it with no Nearwire.
"""

import os
import socket
import sys
import time

from rig.roles import CONTROL, NotSetUp, expect, hear, nw, run, start
from rig.warming import rounds_onto_rings

SIZE = 8 << 20
AGE = float(os.environ.get("AGE", 15))


def read_all(c):
    got = longest = at = 0
    while got < SIZE:
        t = time.time()
        d = c.recv(1 << 16)
        if not d:
            break
        if time.time() - t > longest:
            longest, at = time.time() - t, got
        got += len(d)
    print("read", got, longest, at)


def role(what, *a):
    if what == "writer":
        listener = socket.create_server(("", 7000))
        print("listening")
        c = listener.accept()[0]
        while c.recv(1) == b"x":
            c.sendall(b"x")
        c.sendall(bytes(SIZE))
        time.sleep(100)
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
        c.sendall(b"g")
        time.sleep(AGE)
        print("waited")
        if a[1] == "pass":
            socket.send_fds(mine, [b"x"], [c.fileno()])
            c.close()
            os.wait()
        else:
            read_all(c)


def main():
    plain = sys.argv[1:2] == ["plain"]
    expect(start(1, role, "writer", plain=plain), "listening")
    p = start(0, role, "reader", nw("lab", "addr", "vm1"), "keep" if CONTROL else "pass", plain=plain)
    time.sleep(3)
    if not plain and " shm " not in nw("ss", "vm0"):
        raise NotSetUp("the connection is not on rings")
    if hear(p, AGE + 10) != "waited":
        raise NotSetUp("the reader is silent")
    line = hear(p, 3)
    if line == "SILENT":
        for vm in "vm0", "vm1":
            print(vm, "meanwhile:", " ".join(nw("lab", "exec", "--plain", vm, "--", "ss", "-Htnoi").split()))
        line = hear(p, 60)
    print("expected: %d bytes, with no read waiting over 1 s" % SIZE)
    if line == "SILENT":
        print("got: still blocked after 60 s")
        return 1
    got, longest, at = map(float, line.split()[1:])
    print("got: %d bytes; the longest read waited %.2f s, at byte %d" % (got, longest, at))
    return 1 if longest > 1 or got != SIZE else 0


run(main, 1, 2)
