#!/usr/bin/python3
# Status: open
# Fault: With no fleet, a dumped VM's partners are reset if its agent loses `/run/nearwire/live` before `vm remove`.
# Harm: reset
# Rank: 55
# Why: Only the fleet's files say that the VM has been dumped.
"""A VM has been dumped, and its agent then restarts from `state.json`. Its partner is reset.

`control` only reloads.
"""

from rig.namespaces import main
from scenarios.awaited_vm import case

main(lambda rig: case(rig, loses_files=True))
