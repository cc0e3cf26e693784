#!/usr/bin/python3
# Status: open
# Fault: A program outside Nearwire that is passed a socket with unread ring bytes while the agent is frozen gets a Unix socket that gives `ECONNRESET`.
# Harm: reset
# Rank: 52
"""With the agent frozen, a receiver outside Nearwire gets a Unix socket in place of the connection passed
to it.

The sender makes a socketpair, starts the receiver with an empty environment, and passes it a socket with
1,000 unread ring bytes. The control leaves the agent running.
"""

from scenarios.parts import half_closing_client, passing_server
from rig.roles import CONTROL, address, expect, lab, need_ring, run, start, tell, verdict


def case():
    expect(sender := start(0, passing_server), "listening")
    start(1, half_closing_client, address(0))
    need_ring(expect(sender, "unread"))
    CONTROL or lab("pause", "host0")
    tell(sender)
    return verdict("AF_INET 1000 A, then EOF", expect(sender, "read"))


run(case)
