#!/usr/bin/python3
# Status: fixed
"""As exec_after_remove_resets_connection.py, but the agent is reloaded after the removal.

Control: no reload.
"""

from scenarios.removed import hands_back_after
from rig.namespaces import CONTROL, main

main(lambda rig: hands_back_after(rig, "vm remove db", *["agent reload"] * (not CONTROL)))
