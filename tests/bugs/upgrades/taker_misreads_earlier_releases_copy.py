#!/usr/bin/python3
# Status: fixed
# Needs: release-0.5.0
"""After an upgrade, a process takes a socket with pidfd_getfd from a running program of 0.5.0 that has
saved bytes. The taker must get them or be refused, and
the holder must then still have them. This was suspected of failing, and does not.

`control` leaves the upgrade out.
"""

import signal

from rig.namespaces import CONTROL, NEARWIRE, OLD, PYTHON, install, main

KEEP = """
import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
print("saved", flush=True)
signal.sigwait([signal.SIGUSR1])
print("got", os.read(0, 6).decode(), flush=True)
"""
TAKE = """
import ctypes, os, sys
taken = ctypes.CDLL(None).syscall(438, os.pidfd_open(int(sys.argv[1])), 0, 0)
print("got" if taken >= 0 else "was refused", os.read(taken, 6).decode() if taken >= 0 else "", flush=True)
"""


def case(rig):
    command = install(OLD, rig.folder / "usr")
    host = rig.host(command=command).start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    hold, feed = rig.leave_unread(host, web, db, command, PYTHON, "-c", KEEP)
    hold.tell(), hold.said("saved", 10, "the next program")
    if not CONTROL:
        install(NEARWIRE, rig.folder / "usr")
        host.ask("agent", "reload")
    feed.tell()
    came = db.python(command, TAKE, hold.pid).said("", 20, "the taker")
    print("the taker", came)
    if not came.startswith("was refused"):
        return came == "got first;"
    hold.process.send_signal(signal.SIGUSR1)
    print("the holder", came := hold.said("got", 10))
    return came == "got first;"


main(case)
