#!/usr/bin/python3
# Status: open
# Fault: A process that has forked since it made a connection, and has not written to it for a second, is killed while the agent is away or slow. Its peer reads every byte, and then a reset in place of the end of file.
# Harm: results
# Rank: 63
# Why: The reset could be a child's, and only the agent sees that it came with the death.
"""In `control` the agent runs. The reader is stopped meanwhile, so that a slow agent has its time."""

import signal
import time

from rig.commands import nw, until
from rig.lab import status
from rig.pair import CONTROL, End, connect, run
from rig.verdict import need


def main():
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    writer("os.fork() or os._exit(0)\nos.wait()")
    CONTROL or nw("lab", "pause", "host0")
    writer("c.send(bytes(100))")
    first = reader("c.recv(100)")
    time.sleep(1.5)
    reader.p.send_signal(signal.SIGSTOP)
    writer.kill()
    if CONTROL:
        until(lambda: status()["channels"] == 0, 20, "the seal")
        nw("lab", "migrate", "vm0", "host1")  # which waits for the seal's errands
    reader.p.send_signal(signal.SIGCONT)
    came = [first, reader("c.recv(100)")]
    CONTROL or nw("lab", "resume", "host0")
    print("expected: [100, 'EOF']\ncame:    ", came)
    need(came[0] == 100, "that is a worse bug than this one")
    return came[1] != "EOF"


run(main)
