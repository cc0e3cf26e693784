#!/usr/bin/python3
# Status: open
# Fault: After a move by CRIU, a connection that had ended cleanly both ways reads `ECONNRESET` after its last byte, if it had 4 KiB or more unread and an uncollected zero-copy completion or timestamp.
# Harm: results
# Rank: 85
# Why: With a page unread, the kernel does not show whether a FIN or a reset closed the socket.
# Needs: debian-kernel
"""CRIU moves a client whose connection has ended cleanly, with 5,000 bytes unread and a zero-copy completion that it has yet
to collect. It reads a reset after those bytes.

`control` leaves 1,000 bytes unread.
"""

from rig.roles import run
from rig.verdict import CONTROL
from scenarios.restored_error_queue import case

run(lambda: case(1000 if CONTROL else 5000), 2, 2, "--set", "fleet.partition_ms=60000")
