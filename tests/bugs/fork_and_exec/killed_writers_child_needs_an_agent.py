#!/usr/bin/python3
# Status: open
# Fault: A process that has written to a ring is killed while no agent runs. If none comes back within 10 s, a child that uses the inherited socket has the connection reset.
# Harm: reset
# Rank: 62
# Why: The child cannot see its parent's ring, so only the agent can put that ring's bytes before the child's.
"""The agent and its supervisor are killed. A writer forks and is killed, and its child writes. In `control` the agent runs."""

import os
import signal

from rig.lab import status
from rig.pair import CONTROL, End, connect, run
from rig.verdict import need


def main():
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    if not CONTROL:
        agent = status()
        os.kill(agent["pid"], signal.SIGSTOP), os.kill(agent["worker_pid"], signal.SIGSTOP)
        # The worker first, since it dies with its supervisor.
        os.kill(agent["worker_pid"], signal.SIGKILL), os.kill(agent["pid"], signal.SIGKILL)
    writer("c.send(bytes(100))")
    writer("os.fork() and os.kill(os.getpid(), signal.SIGKILL)\n0")
    writer.p.wait()
    sent = writer("c.send(b'x')")
    came = reader("c.recv(101, socket.MSG_WAITALL)")
    print("expected: the child sends 1 and the reader gets 101\ncame:    ", sent, came)
    need((sent == 1) == (came == 101), "that is a worse bug than this one")
    return sent != 1


run(main)
