#!/usr/bin/python3
# Status: open
# Fault: While the agent is frozen, `poll` shows no error for a killed peer whose own bytes still wait for room.
# Harm: delay
# Rank: 53
# Why: The dead peer's FIN waits behind its bytes, and only the agent could tell of the death.
"""With the agent frozen, a peer is killed on unread ring bytes while its own wait for room. TCP resets at once, but here
the error comes only once those bytes are read.

`control` leaves the agent running.
"""

from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, run


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    b("fill(c)")
    a("c.send(b'unread')")
    need_ring_bytes(b)
    if not CONTROL:
        nw("lab", "pause", "host0")
    b.kill()
    events = a("wait = select.poll(); wait.register(c, 0)\nlen(wait.poll(3000))")
    print("errors within 3 s:", events)
    return events != 1


run(main)
