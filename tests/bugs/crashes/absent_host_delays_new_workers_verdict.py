#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet, links
"""A host crashes, and the partner's worker is killed or reloaded just before its verdict. A third host of the fleet has
been down for long. The new worker waits until it has found that one silent too, and the error comes after over 2 s.

`control`: the worker is left alone.
"""

from scenarios.crowded import errors_are_in_time
from rig.hosts import Host, run

run(lambda: errors_are_in_time((1, 2, 3), lambda number: Host(number, peers=(1, number))))
