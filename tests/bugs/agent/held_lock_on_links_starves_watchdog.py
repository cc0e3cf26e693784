#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
# Needs: debian-kernel
"""While the worker waits for the kernel's lock on links, the supervisor spares it, but tells systemd nothing. So the
unit's watchdog kills both after 10 s.

Control: the lock is let go as soon as the worker waits for it.
"""

import select
import socket
from pathlib import Path

from rig.two_vms import CONTROL, verdict
from scenarios.link_lock import Host

Path("/proc/sys/net/unix/max_dgram_qlen").write_text("512")  # as systemd sets it
systemd = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
systemd.bind("\0notify")


def hear(seconds):
    return select.select([systemd], [], [], seconds)[0] and systemd.recv(100)


host = Host(NOTIFY_SOCKET="@notify")
undoing, _ = host.make_worker_wait()
if CONTROL:
    host.free_lock()
while hear(0):
    pass
is_fed = all(hear(30) == b"WATCHDOG=1" for _ in range(5))
print("expected: systemd goes on hearing from the agent\ncame:    ", "it does" if is_fed else "silence")
systemd.close(), host.free_lock(), undoing.wait()
host.stop()
verdict(is_fed)
