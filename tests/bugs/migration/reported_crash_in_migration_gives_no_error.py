#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
# Needs: quiet
"""A host has no fleet. A departed VM's process ends, and its kernel answers for 3 s more. Then it is cut off and reported as
crashed. Its partner gets no error.

`control`: it is cut off at once.
"""

from rig.hosts import CONTROL, run
from scenarios.owners import report_after_answers

run(lambda: report_after_answers(0 if CONTROL else 3))
