#!/usr/bin/python3
# Status: open
# Fault: CRIU needs `--file-locks` for a process that holds a connection alone, if it got that through `exec`, or once forked beside bytes that are still unread.
# Harm: operations
# Rank: 45
# Why: Nearwire's locks on such a socket stay after the other holders have gone.
# Needs: debian-kernel
"""A server talks on rings, and executes another program. CRIU refuses to dump that without `--file-locks`.

`control` gives that option. `forked` has a child, which ends, beside unread bytes in place of the `exec`.
"""

import sys

from rig.verdict import CONTROL
from scenarios.dumped_holder import dump_after

dump_after("forked" if "forked" in sys.argv else "inherited", "--file-locks" if CONTROL else "")
