#!/usr/bin/python3
# Status: fixed
# Ringless: It needs a channel that was never used, and checks that it has one.
"""An idle epoll server keeps a channel that it never used mapped, with two descriptors, for good.

A client sends its bytes and makes no further call, so it never maps the channel and no slot is given out. The
server maps it while it reads them, closes the connection and goes idle. The client exits, and the agent seals
the channel.

Control: the server's loop has one more event afterwards.
"""

from scenarios.idle_loop import client, keeps_channel, server  # noqa: F401 (the roles are looked up here)
from rig.roles import run

run(lambda: keeps_channel("alone"), 1, 2)
