#!/usr/bin/python3
# Status: fixed
"""A peer dies on unread ring bytes while its own bytes are backed up, and its partner hears nothing.

The partner is applying back-pressure, as a proxy does: it does not read, and polls only for a hang-up. On
TCP the reset comes at once. On rings the poll sleeps on, with the agent up, although the agent has marked
the peer as dead. A write then succeeds too.

`control` leaves the backlog out.
"""

import select

from rig.pair import CONTROL, End, connect, run


def hang_up(c, seconds):
    p = select.poll()
    p.register(c, select.POLLRDHUP)
    return [events for _, events in p.poll(seconds * 1000)]


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    if not CONTROL:
        b("fill(c)")
    a("c.send(b'request')")
    b.kill()
    got = a("hang_up(c, 15)")
    sent = a("c.send(b'x')")
    print("poll gave", got or "nothing in 15 s", "and a write", sent)
    return not got or sent != "ECONNRESET"


run(main)
