#!/usr/bin/python3
"""An idle epoll server keeps an ended channel mapped for good, if it has ever forked or taken its set through exec.

Control: the server's loop has one more event afterwards.
"""

import sys

from idle_loop import client, keeps_channel, server  # noqa: F401 (the roles are looked up here)
from in_lab import in_a_lab

sys.exit(in_a_lab(lambda: keeps_channel("fork") | keeps_channel("exec"), "--hosts", 1, "--vms", 2))
