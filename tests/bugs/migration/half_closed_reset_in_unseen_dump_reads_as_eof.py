#!/usr/bin/python3
# Status: open
# Fault: A connection that its program has shut down for writing is reset after a `vm depart` without `--images`, and the agent stands still while CRIU dumps that program. It reads a clean end of file after the restore, as without Nearwire.
# Harm: bytes
# Rank: 85
# Why: CRIU loses the error, and the peer's FIN would have closed such a socket too.
# Needs: debian-kernel
"""As late_reset_in_unseen_dump_reads_as_eof, for a half-closed connection. In `control` the agent runs, and notices CRIU."""

import os

os.environ["LATE_ENDS"] = "late-shut-abort"
from rig.two_vms import CONTROL  # noqa: E402
from scenarios.ended_connections import conclude, move_unannounced  # noqa: E402

move_unannounced(stops_agent=not CONTROL)
conclude()
