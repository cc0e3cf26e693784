#!/usr/bin/python3
# Status: open
# Fault: While the agent is away, a program that inherits a socket gets its unread ring bytes only at their writer's next call on a socket.
# Harm: delay
# Rank: 36
# Why: Only the writer and the agent can send on the writer's socket.
"""With the agent frozen, a command inherits a socket whose ring has bytes of a writer that makes no further call.
The command waits for them until the agent is back. It must get them then. `control` leaves the agent running.
"""

from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, run
from rig.verdict import need


def main():
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    writer("c.send(b'unread')")
    need_ring_bytes(reader)
    CONTROL or nw("lab", "pause", "host0")
    reader.tell("subprocess.run(['head', '-c6'], stdin=c, capture_output=True, text=True).stdout")
    is_late = reader.is_silent(5)
    CONTROL or nw("lab", "resume", "host0")
    need(reader.hear() == "unread", "it missed the bytes, which is a worse bug than this one")
    print("the bytes came", "only with the agent" if is_late else "in time")
    return is_late


run(main)
