#!/usr/bin/python3
# Status: open
# Fault: With no agent, a writer is killed with bytes in its ring, and its forked child resets the connection. A program outside Nearwire that waits in `splice` at the other end can read a clean end of file first.
# Harm: bytes
# Rank: 85
# Why: The child sends an urgent byte just before its reset, and the kernel's `splice` gives 0 at such a byte.
"""In `control` the program that splices is under Nearwire."""

from rig.pair import CONTROL, run
from scenarios.heirs_reset import result_of_splice

run(lambda: result_of_splice(is_outside_nearwire=not CONTROL) != "ECONNRESET")
