#!/usr/bin/python3
# Status: fixed
"""An agent's reload makes a later clean exit a reset, and megabytes that were written are lost.

A client sends its request and calls shutdown(SHUT_WR). The agent is reloaded (or its worker dies) before
the server has read it. The server then reads the request to its end, writes 3 MB, calls shutdown, and exits
without close, as inetd-style programs do. On TCP the client gets all of it and EOF. On rings it gets about
130 KB and ECONNRESET.

`control` leaves the reload out.
"""

import os
import time

from rig.pair import CONTROL, End, NotSetUp, connect, nw, outcome, run


def read_all(c):
    count = 0
    while isinstance(r := outcome(lambda: c.recv(1 << 20)), int):
        count += r
    return count, r


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    a("c.send(b'request'); c.shutdown(socket.SHUT_WR)\n0")
    if not CONTROL:
        nw("agent", "--state-dir", "/run/nearwire/labs/%s/hosts/host0" % os.environ["NEARWIRE_LAB"], "reload")
    time.sleep(1)
    if b("read_all(c)") != [7, "EOF"]:
        raise NotSetUp("the request did not arrive")
    a("r = background(lambda: (time.sleep(.5), read_all(c))[1])\n0")
    b.tell("c.sendall(bytes(3 << 20)); c.shutdown(socket.SHUT_WR)\nos._exit(0)")
    got = a("r(10)")
    print("expected", [3 << 20, "EOF"], "got", got)
    return got != [3 << 20, "EOF"]


run(main)
