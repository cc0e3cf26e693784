#!/usr/bin/python3
# Status: fixed
"""With the agent frozen, a receiver outside Nearwire must get the connection that is passed to it, and its bytes.

The sender makes a socketpair, starts the receiver with an empty environment, and passes it a socket with
1,000 unread ring bytes. Their writer shuts down later. The control leaves the agent running.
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
