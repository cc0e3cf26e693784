#!/usr/bin/python3
# Status: open
# Fault: If a reset meets a long write, and the writer makes no further call, a second holder outside Nearwire can read an end of file in place of the error.
# Harm: results
# Rank: 93
# Why: No system call both sends and leaves the socket's error alone.
"""A step of a long write takes a reset, and a tracer stops the thread before its next system call. A reader outside
Nearwire gets an end of file.

`control`: the reader waits until the write has returned.
"""
from rig.verdict import CONTROL
from scenarios.shared_write import reset_in_a_step

reset_in_a_step(reader_starts_in_write=True, reads_in_step=not CONTROL)
