#!/usr/bin/python3
# Open: this test is expected to fail.
"""A host has no fleet. A departed VM's process ends, and it goes on answering. The agent is reloaded, and then the VM dies and
is reported as crashed. Its partner gets no error.

`control`: there is no reload.
"""

from hosts import CONTROL, run
from owners import report_after_answers

run(lambda: report_after_answers(3, reloads=not CONTROL))
