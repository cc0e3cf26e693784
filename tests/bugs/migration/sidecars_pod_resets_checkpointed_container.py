#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""A pod's container is checkpointed while a sidecar runs on. The pod is then removed, and the container is restored in
another. The first pod's end must not count as its crash.

`plain` uses runc. `control` has no sidecar.
"""

from rig.box import CONTROL
from scenarios.moved_pod import move
from scenarios.numbered_pair import main

main(lambda host: move(host, has_sidecar=not CONTROL))
