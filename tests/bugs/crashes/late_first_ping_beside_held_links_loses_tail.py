#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A server exits on 2 MB while its reader is cut off for 3 s, and while somebody holds the kernel's lock on links. Its
host's first pings get no answer. The reader must get all of it.

`control`: the server's VM has no --pid.
"""

from rig.hosts import run
from scenarios.ports import read_after_cut, slow_down_links


def case():
    slow_down_links()
    return read_after_cut(3, lost_pings=3)


run(case)
