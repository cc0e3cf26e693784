#!/usr/bin/python3
# Status: open
# Fault: A process that has forked since it made a connection is killed, and the network loses its reset. Its peer reads every byte, and then a reset in place of the end of file. So it does if any killed process's reset is lost while the agent is away.
# Harm: results
# Rank: 60
# Why: A later reset could be a child's, or come from the next run of a crashed VM.
"""The child is long gone. In `control` nothing is lost."""

from rig.pair import run
from rig.verdict import need
from scenarios.lost_reset import reads_after_kill


def main():
    came = reads_after_kill(writer_first="os.fork() or os._exit(0)\nos.wait()")
    need(came in ([10, "EOF"], [10, "ECONNRESET"]), "that is a worse bug than this one")
    return came != [10, "EOF"]


run(main)
