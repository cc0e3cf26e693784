#!/usr/bin/python3
# Status: fixed
# Ringless: It needs a channel that was never used, and checks that it has one.
"""An idle epoll server keeps an ended channel mapped for good, if it has ever forked or taken its set through exec.

Control: the server's loop has one more event afterwards.
"""

from scenarios.idle_loop import client, keeps_channel, server  # noqa: F401 (the roles are looked up here)
from rig.roles import run

run(lambda: keeps_channel("fork") | keeps_channel("exec"), 1, 2)
