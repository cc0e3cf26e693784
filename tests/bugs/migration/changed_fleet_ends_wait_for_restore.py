#!/usr/bin/python3
# Status: fixed
"""A VM has been dumped, and its host then changes the port in `fleet.listen`. Its partner must go on waiting.

`control` reloads with no change.
"""

from rig.namespaces import main
from scenarios.awaited_vm import case

main(lambda rig: case(rig, loses_files=False))
