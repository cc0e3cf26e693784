#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""podman moves a pod's container by `checkpoint --export` and `restore --import --pod`. The infra container is never
dumped, and its end must not count as a crash. docs/migration.md gives
the partners 15 minutes.

`plain` uses runc. `control` gives the container no pod.
"""

from rig.box import CONTROL
from scenarios.moved_pod import move
from scenarios.numbered_pair import main

main(lambda host: move(host, in_pod=not CONTROL))
