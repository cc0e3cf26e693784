#!/usr/bin/python3
# Status: fixed
"""TCP tells one holder of a reset, once. If a writer goes on after its short count, it gets the error, and a second
holder reads an end of file. This shows that on plain TCP. It demands the same when a step of the guest's long write
takes the reset, and a reader outside Nearwire reads before the thread's next system call.
"""
from scenarios.shared_write import reset_in_a_step

reset_in_a_step(reader_starts_in_write=True, reads_in_step=True, writes_on=True)
