#!/usr/bin/python3
# Status: fixed
"""With no agent, a server's forked child asks their epoll set for one more event of a connection. That is reset.

`control` leaves the agent running.
"""

from scenarios.idle_helpers import loses_request
from rig.pair import run

run(lambda: loses_request("os.waitpid(os.fork() or (e.modify(c, select.EPOLLIN | select.EPOLLRDHUP), os._exit(0)), 0)"))
