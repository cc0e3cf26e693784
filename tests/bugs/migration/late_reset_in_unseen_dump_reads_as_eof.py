#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the kernel's connections, which needs no ring.
# Needs: debian-kernel
"""As dump_confuses_ends_of_connections, but nobody announces the dump, and the agent stands still during it. A connection
that ends cleanly meanwhile or afterwards must give no error, and none may be given twice.
"""

import os

os.environ["LATE_ENDS"] = "late-abort-that-was-read late-finish late-shut-finish late-kept"
from rig.two_vms import CONTROL  # noqa: E402
from scenarios.ended_connections import conclude, move_unannounced  # noqa: E402

move_unannounced(stops_agent=not CONTROL)
conclude()
