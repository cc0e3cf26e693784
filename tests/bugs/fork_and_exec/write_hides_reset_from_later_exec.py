#!/usr/bin/python3
# Status: fixed
"""A step of a parent's long write takes a reset. A child that was forked earlier then executes a program outside Nearwire,
which gets an end of file.

There is no control.
"""
from scenarios.shared_write import reset_in_a_step

reset_in_a_step(reader_starts_in_write=True, executes_late=True)
