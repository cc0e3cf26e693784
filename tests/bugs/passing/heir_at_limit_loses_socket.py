#!/usr/bin/python3
# Status: fixed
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
