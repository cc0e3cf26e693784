#!/usr/bin/python3
# Status: open
# Fault: With no agent, a connection with unread ring bytes is reset if one of two processes that use an epoll set adds it anew, changes its `data`, or arms its edge or one-shot again.
# Harm: reset
# Rank: 70
# Why: The other process has no watch for the change, and could wait for ever for bytes that the kernel lacks.
"""With no agent, a server's forked child takes a connection out of their epoll set and adds it again. It is reset.

`control` leaves the agent running.
"""

from scenarios.idle_helpers import loses_request
from rig.pair import run

run(lambda: loses_request("os.waitpid(os.fork() or (e.unregister(c), e.register(c, select.EPOLLIN), os._exit(0)), 0)"))
