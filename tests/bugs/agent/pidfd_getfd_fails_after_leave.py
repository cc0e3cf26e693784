#!/usr/bin/python3
# Status: fixed
"""The agent has left and is idle. A process under Nearwire takes a socket with unread ring bytes, and after
5 s pidfd_getfd fails with EBUSY.

`control` uses `agent drain`, which seals the same rings.
"""

from rig.namespaces import CONTROL, NEARWIRE, main

TAKE = """
import ctypes, os, sys
taken = ctypes.CDLL(None, use_errno=True).syscall(438, os.pidfd_open(int(sys.argv[1])), 4, 0)
print("came", os.read(taken, 100) if taken >= 0 else os.strerror(ctypes.get_errno()), flush=True)
"""


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    hold, _ = rig.leave_unread(host, web, db, NEARWIRE, "cat")
    host.ask("agent", "drain" if CONTROL else "leave")
    came = db.python(NEARWIRE, TAKE, hold.pid).said("came", 15, "the taker")
    print("expected b'first;'", came, sep="\n")
    return "first;" in came


main(case)
