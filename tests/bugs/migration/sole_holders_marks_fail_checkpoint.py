#!/usr/bin/python3
# Status: open
# Fault: CRIU needs `--file-locks` for a process that holds a connection alone, if it got that through `fork` and `exec`, and the connection has not used rings since.
# Harm: operations
# Rank: 45
# Why: A lock tells the parent that the socket was handed on, and stays after the parent has closed it.
# Needs: debian-kernel
"""A server talks on rings, and leaves the connection to a child that executes another program. CRIU refuses to dump that without `--file-locks`.

`control` gives that option. `forked` has a child, which ends, beside unread bytes in place of the `exec`.
"""

import sys

from rig.verdict import CONTROL
from scenarios.dumped_holder import dump_after

dump_after("forked" if "forked" in sys.argv else "inherited", "--file-locks" if CONTROL else "")
