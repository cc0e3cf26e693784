#!/usr/bin/python3
# Status: fixed
"""With no agent, a server's forked child takes a connection out of their epoll set and adds it again. It is reset.

`control` leaves the agent running.
"""

from scenarios.idle_helpers import loses_request
from rig.pair import run

run(lambda: loses_request("os.waitpid(os.fork() or (e.unregister(c), e.register(c, select.EPOLLIN), os._exit(0)), 0)"))
