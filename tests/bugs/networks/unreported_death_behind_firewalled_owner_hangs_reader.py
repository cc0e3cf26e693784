#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what the agent does for the kernel's connections on such a network, which needs no ring.
# Needs: quiet
"""A VM dies, and its host never says so. A VM whose firewall drops stray packets takes the address on another host.
The old VM's partner gets no error.

`control`: the new VM has no firewall.
"""

from rig.hosts import CONTROL, run
from scenarios.owners import STRAYS, replace_unreported

run(lambda: replace_unreported("" if CONTROL else STRAYS))
