#!/usr/bin/python3
# Open: this test is expected to fail.
"""A VM dies, and its host never says so. A VM that drops both stray packets and pings takes the address on another host.
The old VM's partner gets no error.

`control`: the new VM answers pings.
"""

from hosts import CONTROL, run
from owners import STRAYS, replace_unreported

run(lambda: replace_unreported(STRAYS + ("" if CONTROL else " icmp type echo-request drop;")))
