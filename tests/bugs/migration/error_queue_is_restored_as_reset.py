#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""CRIU moves a client with two connections that it has shut down. Each has a zero-copy completion that it has yet to collect.
The server has closed one cleanly and reset the other, and the client must read just that after the move.
"""

from rig.roles import run
from scenarios.restored_error_queue import case

run(lambda: case(0), 2, 2, "--set", "fleet.partition_ms=60000")
