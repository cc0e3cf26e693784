#!/usr/bin/python3
"""A VM dies, and its host never says so. A VM whose firewall drops stray packets takes the address on another host.
The old VM's partner gets no error.

`control`: the new VM has no firewall.
"""

from hosts import CONTROL, run
from owners import STRAYS, replace_unreported

run(lambda: replace_unreported("" if CONTROL else STRAYS))
