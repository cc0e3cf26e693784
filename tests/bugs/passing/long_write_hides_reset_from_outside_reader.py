#!/usr/bin/python3
# Status: fixed
"""A child takes a socket with unread ring bytes through exec to a program outside Nearwire. The parent then makes one long
write, which a tracer stops between two steps while the peer resets. The reader gets an end of file.

Control: no bytes are unread.
"""
from scenarios.shared_write import reset_in_a_step

reset_in_a_step(reader_starts_in_write=False)
