#!/usr/bin/python3
"""With no agent, a server runs a command that inherits its epoll set, but not its connection. That is reset.

`control` leaves the agent running.
"""

from idle_helpers import loses_request
from pair import run

run(lambda: loses_request("os.set_inheritable(e.fileno(), True); os.system('true')"))
