#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""A pod's container is moved, and its new pod is ready 70 s before the restore. docs/migration.md gives the partners 15
minutes.

`plain` uses runc. `control` waits for 20 s.
"""

from rig.box import CONTROL
from scenarios.moved_pod import move
from scenarios.numbered_pair import main

main(lambda host: move(host, new_pods_wait=20 if CONTROL else 70))
