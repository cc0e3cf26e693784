#!/usr/bin/python3
# Status: fixed
"""A VM crashes after `agent leave`. `vm remove --crashed` succeeds, and its partner on another host gets no error.

`control` has no leave.
"""

from rig.hosts import CONTROL, run
from scenarios.reported import partner_is_reset

run(lambda: partner_is_reset(lambda host: CONTROL or host.nw("agent leave")))
