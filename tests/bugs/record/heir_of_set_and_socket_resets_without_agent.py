#!/usr/bin/python3
# Open: a command that has both could wait for ever for bytes that the kernel lacks.
"""With no agent, a server runs a command that inherits both its epoll set and its connection. That is reset.

`control` leaves the agent running.
"""

from idle_helpers import loses_request
from pair import run

run(lambda: loses_request("os.set_inheritable(e.fileno(), True); c.set_inheritable(True); os.system('true')"))
