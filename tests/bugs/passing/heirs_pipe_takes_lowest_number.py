#!/usr/bin/python3
# Status: fixed
"""As heir_near_limit_reads_reset, with four numbers free. The socket takes the first, so the heir's next files must get the
other three in order.

`control` leaves the agent running.
"""

from rig.pair import run
from scenarios.tight_heir import heirs_with


def main():
    [(heir, _)] = heirs_with(4)
    print("the socket is", heir("d"), "and the files are", opened := [heir("os.open('/dev/null', 0)") for _ in range(3)])
    return opened != sorted(opened)


run(main)
