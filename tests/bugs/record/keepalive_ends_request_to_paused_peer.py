#!/usr/bin/python3
# Open: the kernel knows nothing of a request in a ring, and its writer makes no further call.
"""A client with keepalive sends a request to a paused VM. On TCP the request is in flight, so no probe is sent, and it is
answered after the pause. On rings the probes go unanswered, and end the connection. Node's HTTP client gives up so after 11 s.

`control` sets no keepalive.
"""

import time

from keepalive import keep_alive  # noqa: F401 (for the lines that are run)
from pair import CONTROL, End, connect, nw, run


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    nw("lab", "pause", "vm1")
    a("w = background(lambda: c.recv(9))\nc.send(b'?')")
    if not CONTROL:
        a("keep_alive(c, idle=1, interval=1, count=2)")
    time.sleep(6)
    nw("lab", "resume", "vm1")
    b("c.recv(1) and c.send(b'answer')")
    print("the read gave", got := a("w(10)"))
    return got != 6


run(main)
