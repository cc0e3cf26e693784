#!/usr/bin/python3
# Status: open
# Fault: With no agent, a process near its descriptor limit that is passed a socket which has shut down can get its next descriptors out of order.
# Harm: results
# Rank: 80
# Why: Nearwire needs one of the last numbers, or the socket would read a clean close as a reset.
"""As heir_near_limit_reads_reset, with four numbers free. The socket takes the first, so the heir's next files must get the
other three in order. The guest's pipe lies on the lowest of them.

`control` leaves the agent running.
"""

from rig.pair import run
from scenarios.tight_heir import heirs_with


def main():
    [(heir, _)] = heirs_with(4)
    print("the socket is", heir("d"), "and the files are", opened := [heir("os.open('/dev/null', 0)") for _ in range(3)])
    return opened != sorted(opened)


run(main)
