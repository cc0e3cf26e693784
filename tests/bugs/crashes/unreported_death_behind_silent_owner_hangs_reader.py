#!/usr/bin/python3
# Status: open
# Needs: quiet
# Fault: A reader gets no error if its peer's death is not reported and a VM that answers nothing has taken the address.
# Harm: lookalike
# Rank: 44
"""A VM dies, and its host never says so. A VM that drops both stray packets and pings takes the address on another host.
The old VM's partner gets no error.

`control`: the new VM answers pings.
"""

from rig.hosts import CONTROL, run
from scenarios.owners import STRAYS, replace_unreported

run(lambda: replace_unreported(STRAYS + ("" if CONTROL else " icmp type echo-request drop;")))
