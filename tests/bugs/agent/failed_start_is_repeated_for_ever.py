#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
# Needs: debian-kernel
"""An agent's port for metrics is in use, while somebody holds the kernel's lock on links. Its worker has begun to make
a network namespace, and so cannot finish exiting. The supervisor takes it for killed, and starts others for ever.

Control: the lock is let go first.
"""

import socket
import subprocess

from rig.two_vms import CONTROL, NEARWIRE, verdict, within
from scenarios.link_lock import Host

host = Host()
taken = socket.create_server(("127.0.0.1", 9740))
host.hold_lock()
if CONTROL:
    host.free_lock()
options = ["--state-dir", host.folder / "second", "--set", "metrics.listen=127.0.0.1:9740"]
second = subprocess.Popen([NEARWIRE, "agent", *options])
status = within(60, second.poll)
print("expected: the agent ends with status 1\ncame:    ", status)
second.kill(), host.free_lock()
host.stop()
verdict(status == 1)
