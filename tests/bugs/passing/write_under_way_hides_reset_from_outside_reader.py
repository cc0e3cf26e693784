#!/usr/bin/python3
# Status: fixed
"""A thread is in one long write when the socket goes to a program outside Nearwire. A tracer stops it between two steps
while the peer resets. The reader gets an end of file.

There is no control.
"""
from scenarios.shared_write import reset_in_a_step

reset_in_a_step(reader_starts_in_write=True)
