#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""A container in a lasting namespace is deleted during `agent leave`. The undo registers it again, and the namespace's
next container runs under its name and tenant.

`control` deletes it before the leave.
"""

from rig.box import NEARWIRE, main, run
from scenarios.lasting_namespace import next_container_is_itself

LEAVE = NEARWIRE, "agent", "leave"

main(lambda host: next_container_is_itself(host, lambda: run(*LEAVE), lambda: run(*LEAVE, "--undo")))
