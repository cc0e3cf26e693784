#!/usr/bin/python3
# Status: fixed
"""With no agent, a server's forked child takes the listener out of their epoll set, and another executes a program that
inherits the set. The server's connection is reset.

`control` leaves the agent running.
"""

from scenarios.idle_helpers import loses_request
from rig.pair import run

CHILDREN = "e.unregister(l), os._exit(0)", "os.set_inheritable(e.fileno(), True), os.execl('/bin/true', 'true')"
run(lambda: loses_request(*(f"os.waitpid(os.fork() or ({child}), 0)" for child in CHILDREN)))
