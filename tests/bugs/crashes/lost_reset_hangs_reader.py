#!/usr/bin/python3
# Status: fixed
"""A peer closes on unread ring bytes while its partner's VM is in a migration's blackout. The one reset is
lost, and the partner's read, on a default socket with no keepalive, blocks for ever. Plain TCP does the
same.

`control` migrates after the close.
"""

import socket
import subprocess
import time

from rig.pair import outcome
from rig.roles import CONTROL, NW, expect, hear, nw, run, start, tell
from rig.warming import rounds_onto_rings


def role(what, *a):
    if what == "peer":
        listener = socket.create_server(("", 7000))
        print("listening")
        c = listener.accept()[0]
        for _ in range(300):
            c.sendall(c.recv(1))
        input()
        c.close()
        print("closed")
        time.sleep(100)
    if what == "partner":
        c = socket.create_connection((a[0], 7000))
        for _ in rounds_onto_rings(c, 300):
            c.sendall(b"x")
            c.recv(1)
            time.sleep(0.001)
        c.sendall(b"request")
        print("reading")
        print(outcome(lambda: c.recv(1)))


def main():
    peer = start(1, role, "peer")
    expect(peer, "listening")
    p = start(0, role, "partner", nw("lab", "addr", "vm1"))
    expect(p, "reading")
    if CONTROL:
        tell(peer)
        expect(peer, "closed")
    move = subprocess.Popen([NW, "lab", "migrate", "vm0", "host1", "--blackout-ms", "3000"])
    time.sleep(1.5)
    if not CONTROL:
        tell(peer)
        expect(peer, "closed")
    move.wait(30)
    got = hear(p, 20)
    print("expected ECONNRESET, got", got)
    return int(got != "ECONNRESET")


run(main, 2, 2)
