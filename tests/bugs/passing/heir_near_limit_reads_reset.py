#!/usr/bin/python3
# Status: fixed
"""With the agent frozen, a writer that has shut down passes its socket to a process that has four numbers free. That reads
the peer's clean close as a reset. It must also still be able to use every number.

`control` leaves the agent running.
"""

from rig.pair import run
from scenarios.tight_heir import heirs_with, reads_until_close


def main():
    reading, (opening, _) = heirs_with(4, 4)
    print("one heir read", came := reads_until_close(*reading))
    print("the other opened", opened := [opening("os.open('/dev/null', os.O_RDONLY) > 0") for _ in range(4)])
    return came != [5, "EOF"] or opened != [True, True, True, "EMFILE"]


run(main)
