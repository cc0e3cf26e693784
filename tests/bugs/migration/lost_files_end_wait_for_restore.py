#!/usr/bin/python3
# Status: fixed
"""A VM has been dumped, and its agent then restarts from `state.json`. Its partner is reset.

`control` only reloads.
"""

from rig.namespaces import main
from scenarios.awaited_vm import case

main(lambda rig: case(rig, loses_files=True))
