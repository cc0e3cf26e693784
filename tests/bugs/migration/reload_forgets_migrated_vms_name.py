#!/usr/bin/python3
# Status: fixed
"""A host has no fleet. A departed VM's process ends, and it goes on answering. The agent is reloaded, and then the VM dies and
is reported as crashed. Its partner gets no error.

`control`: there is no reload.
"""

from rig.hosts import CONTROL, run
from scenarios.owners import report_after_answers

run(lambda: report_after_answers(3, reloads=not CONTROL))
