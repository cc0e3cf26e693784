#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A VM crashes after `agent leave`. `vm remove --crashed` succeeds, and its partner on another host gets no error.

`control` has no leave.
"""

from rig.hosts import CONTROL, run
from scenarios.reported import partner_is_reset

run(lambda: partner_is_reset(lambda host: CONTROL or host.nw("agent leave")))
