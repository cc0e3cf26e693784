#!/usr/bin/python3
# Status: fixed
"""As exec_after_remove_resets_connection.py, but a departure was called off before. The program has made no socket call
since, so the agent does not know of it. A restart of the agent does the same, and so does a reload after a drain.

Control: no departure.
"""

from scenarios.removed import hands_back_after
from rig.namespaces import CONTROL, main

main(lambda rig: hands_back_after(rig, *["vm depart db", "vm arrive db"] * (not CONTROL), "vm remove db"))
