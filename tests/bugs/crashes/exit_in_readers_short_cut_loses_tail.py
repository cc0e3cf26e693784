#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A server exits on 2 MB just as its reader's VM loses every packet for 0.7 s. The stream is cut short.

`control`: the server's VM has no --pid.
"""

from rig.hosts import run
from scenarios.ports import read_after_cut

run(lambda: read_after_cut(0.7))
