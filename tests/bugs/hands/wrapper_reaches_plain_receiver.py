#!/usr/bin/python3
# Open: this test is expected to fail.
"""With the agent frozen, a receiver outside Nearwire gets a Unix socket in place of the connection passed
to it.

The sender makes a socketpair, starts the receiver with an empty environment, and passes it a socket with
1,000 unread ring bytes. The control leaves the agent running.
"""

from parts import half_closing_client, passing_server
from roles import CONTROL, address, expect, lab, need_ring, run, start, tell, verdict


def case():
    expect(sender := start(0, passing_server), "listening")
    start(1, half_closing_client, address(0))
    need_ring(expect(sender, "unread"))
    CONTROL or lab("pause", "host0")
    tell(sender)
    return verdict("AF_INET 1000 A, then EOF", expect(sender, "read"))


run(case)
