#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
# Needs: debian-kernel
"""The agent's worker is killed while somebody holds the kernel's lock on links. The next one makes a network namespace
for its bells, which needs that lock, and serves nobody until it has it.

Control: the lock is let go before the kill.
"""

import os
import signal

from rig.two_vms import CONTROL, verdict
from scenarios.link_lock import Host

host = Host()
host.hold_lock()
if CONTROL:
    host.free_lock()
os.kill(host.worker(), signal.SIGKILL)
answers = host.obeys("agent", "drain")
print("expected: the next worker answers\ncame:    ", "it does" if answers else "no answer")
host.free_lock()
host.stop()
verdict(answers)
