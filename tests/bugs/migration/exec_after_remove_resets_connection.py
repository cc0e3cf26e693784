#!/usr/bin/python3
# Status: fixed
"""`vm remove` leaves ring bytes unread in a VM that runs on. Its program then executes one outside Nearwire, and
finds no agent to hand them back, so the connection is reset. Once that program has ended, the agent must not hold
the namespace.

Control: the VM stays registered until the end.
"""

from scenarios.removed import hands_back_after
from rig.namespaces import CONTROL, main

main(lambda rig: hands_back_after(rig, *["vm remove db"] * (not CONTROL)))
