#!/usr/bin/python3
# Status: fixed
"""A socket that is passed to a receiver outside Nearwire is reset if the agent is just being replaced.

The sender makes a socketpair, and starts the receiver with an empty environment. The agent is killed, and
the sender passes a socket with 1,000 unread ring bytes at once. The next agent is there a moment later, but
the sender guesses that the receiver has a guest, and then does not wait at all if its first dial fails. The
control leaves the agent running.
"""

import os
import select
import signal

from scenarios.parts import half_closing_client, passing_server
from rig.roles import CONTROL, address, agent_pid, expect, need_ring, run, start, tell, verdict


def case():
    expect(sender := start(0, passing_server), "listening")
    start(1, half_closing_client, address(0))
    need_ring(expect(sender, "unread"))
    if not CONTROL:
        supervisor = agent_pid()
        agent = os.pidfd_open(int(open(f"/proc/{supervisor}/task/{supervisor}/children").read()))
        signal.pidfd_send_signal(agent, signal.SIGKILL)
        select.select([agent], [], [], 5)
    tell(sender)
    return verdict("AF_INET 1000 A, then EOF", expect(sender, "read"))


run(case)
