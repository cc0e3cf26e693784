#!/usr/bin/python3
# Status: fixed
"""A program under Nearwire that got its socket across exec (inetd style) gets ECONNABORTED, not ECONNRESET
or EPIPE, when its peer's VM crashes. Here the program is `cat`, and the connection was on rings before the
exec.

`control` reads in the first program, with no exec.
"""

import os
import socket
import time

from rig.roles import CONTROL, NotSetUp, expect, hear, nw, run, start
from rig.warming import rounds_onto_rings


def role(what, *a):
    if what == "peer":
        listener = socket.create_server(("", 7000))
        print("listening")
        c = listener.accept()[0]
        while d := c.recv(100):
            c.sendall(d)
    if what == "partner":
        c = socket.create_connection((a[0], 7000))
        for _ in rounds_onto_rings(c, 300):
            c.sendall(b"x")
            c.recv(1)
            time.sleep(0.001)
        print("reading")
        if a[1] == "exec":
            os.dup2(1, 2)
            os.dup2(c.fileno(), 0)
            os.execve("/bin/cat", ["cat"], dict(os.environ, LC_ALL="C"))
        try:
            c.recv(1)
        except OSError as e:
            print(e.strerror)


def main():
    wrong = 0
    for peer in 1, 2:
        expect(start(peer, role, "peer"), "listening")
        p = start(0, role, "partner", nw("lab", "addr", f"vm{peer}"), "stay" if CONTROL else "exec")
        expect(p, "reading")
        time.sleep(0.5)
        if "libnearwire" not in open("/proc/%d/maps" % p.pid).read():
            raise NotSetUp("the partner is not under Nearwire")
        nw("lab", "crash", f"vm{peer}")
        got = hear(p, 5)
        print(
            'peer on %s host: expected "Connection reset by peer", got "%s"'
            % ("the same" if peer == 1 else "another", got)
        )
        wrong += "reset by peer" not in got
    return 1 if wrong else 0


run(main, 2, 2)
