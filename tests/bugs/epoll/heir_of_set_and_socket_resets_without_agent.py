#!/usr/bin/python3
# Status: open
# Fault: With no agent, a connection with unread ring bytes is reset if a command inherits both the socket and an epoll set that watches it.
# Harm: reset
# Rank: 35
# Why: A command that has both could wait for ever for bytes that the kernel lacks.
"""With no agent, a server runs a command that inherits both its epoll set and its connection. That is reset.

`control` leaves the agent running.
"""

from scenarios.idle_helpers import loses_request
from rig.pair import run

run(lambda: loses_request("os.set_inheritable(e.fileno(), True); c.set_inheritable(True); os.system('true')"))
