#!/usr/bin/python3
# Status: open
# Fault: With no agent, a socket with unread ring bytes gives `ENOTCONN` if it is passed to a process that has only one or two descriptor numbers free. With three, one that has shut down can read a clean close as `ECONNRESET`.
# Harm: reset
# Rank: 60
# Why: The socket, its unread bytes and the proof of its peer's reads arrive as descriptors inside another.
"""With the agent frozen, a writer that has shut down passes its socket to a process that has one, two or three numbers free.
On TCP one is enough.

`control` leaves the agent running.
"""

from rig.pair import run
from rig.verdict import need
from scenarios.tight_heir import heirs_with, reads_until_close


def main():
    print("the heirs read", came := [reads_until_close(*each) for each in heirs_with(1, 2, 3)])
    need(all(reads[0] != "EOF" for reads in came), "that is a worse bug than this one")
    return came != [[5, "EOF"]] * 3


run(main)
