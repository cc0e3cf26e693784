#!/usr/bin/python3
# Status: fixed
"""A writer forks and is killed while no agent listens, and its child writes. An agent comes back 4 s later.
The child must then go on behind its parent's bytes. In `control` the agent runs.
"""

import os
import signal

from rig.lab import status
from rig.pair import CONTROL, End, connect, run
from rig.verdict import need


def main():
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    agent = status()
    if not CONTROL:
        os.kill(agent["pid"], signal.SIGSTOP), os.kill(agent["worker_pid"], signal.SIGKILL)
    writer("c.send(bytes(100))")
    writer("os.fork() and os.kill(os.getpid(), signal.SIGKILL)\n0")
    writer.p.wait()
    writer.tell("c.send(b'x')")
    writer.is_silent(4)
    os.kill(agent["pid"], signal.SIGCONT)
    sent = writer.hear()
    came = reader("c.recv(101, socket.MSG_WAITALL)")
    print("expected: the child sends 1 and the reader gets 101\ncame:    ", sent, came)
    need((sent == 1) == (came == 101), "that is a worse bug than this one")
    return sent != 1


run(main)
