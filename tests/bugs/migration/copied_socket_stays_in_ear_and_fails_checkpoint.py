#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""A server with blocking reads and no epoll set talks on rings, and moves the connection to another descriptor with `dup` and `close`.
Later it forks a child for it and closes its own. CRIU must be able to dump it after `vm depart`.

`control` leaves the `dup` out.
"""

from rig.verdict import CONTROL
from scenarios.dumped_holder import dump_after

dump_after("control" if CONTROL else "copied", "--file-locks")
