#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
# Needs: debian-kernel
"""Somebody holds the kernel's lock on links while discovery lists a VM's addresses. The supervisor takes the waiting
worker for hung, and kills it. That lock is the whole machine's, so this runs in the emulator.

Control: the lock is let go as soon as the worker waits for it.
"""

import time

from rig.two_vms import CONTROL, verdict
from scenarios.link_lock import Host

host = Host()
undoing, function = host.make_worker_wait()
time.sleep(0 if CONTROL else 4)  # A hung worker has 2.2 s.
host.free_lock(), undoing.wait()
assert host.obeys("status"), host.log.read_text()
kills = [each for each in host.log.read_text().splitlines() if "worker_hung" in each and function in each]
print("expected: no kill\ncame:    ", kills)
host.stop()
verdict(not kills)
