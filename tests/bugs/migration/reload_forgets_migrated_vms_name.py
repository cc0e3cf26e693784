#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
# Needs: quiet
"""A host has no fleet. A departed VM's process ends, and it goes on answering. The agent is reloaded, and then the VM dies and
is reported as crashed. Its partner gets no error.

`control`: there is no reload.
"""

from rig.hosts import CONTROL, run
from scenarios.owners import report_after_answers

run(lambda: report_after_answers(3, reloads=not CONTROL))
