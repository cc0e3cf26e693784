#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""As twin_elsewhere_resets_paused_neighbour.py, but the host has no address in the containers' subnet.

`control`: the other container has another address.
"""

from scenarios.ended_twin import case
from rig.hosts import run


run(lambda: case(in_hosts_subnet=False))
