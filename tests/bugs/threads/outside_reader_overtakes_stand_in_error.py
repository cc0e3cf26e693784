#!/usr/bin/python3
# Open: no system call both sends and leaves the socket's error alone.
"""A step of a long write takes a reset, and a tracer stops the thread before its next system call. A reader outside
Nearwire gets an end of file.

There is no control.
"""
from shared_write import reset_in_a_step

reset_in_a_step(reader_starts_in_write=True, reads_at_once=True)
