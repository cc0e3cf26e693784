#!/usr/bin/python3
# Status: fixed
"""With no agent, a server runs a command that inherits both its epoll set and its connection. That is reset.

`control` leaves the agent running.
"""

from scenarios.idle_helpers import loses_request
from rig.pair import run

run(lambda: loses_request("os.set_inheritable(e.fileno(), True); c.set_inheritable(True); os.system('true')"))
