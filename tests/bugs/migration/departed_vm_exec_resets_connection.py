#!/usr/bin/python3
# Status: fixed
"""No fault, and the agent is up and idle. `vm depart` has succeeded and the VM goes on running, as it does
for the whole pre-copy, since the manual says to depart before a migration starts. A program in it has bytes
that the seal left unread in a ring, and executes a program outside Nearwire on that socket. The exec stalls
for 5 s, the bytes are lost, and both ends get ECONNRESET. The same follows `agent leave` (argument
`leave`), which "drops no connection", and plain `vm remove` (argument `remove`).

Control: `agent drain` seals the same rings, and leaves the door open.
"""

import sys

from rig.namespaces import NEARWIRE, cat_gets_all, main


WAYS = {
    "depart": ("vm", "depart", "db"),
    "leave": ("agent", "leave"),
    "remove": ("vm", "remove", "db"),
    "control": ("agent", "drain"),
}


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    hold, feed = rig.leave_unread(host, web, db, NEARWIRE, "env", "-u", "LD_PRELOAD", "cat")
    host.ask(*WAYS[(sys.argv[1:] or ["depart"])[0]])
    return cat_gets_all(hold, feed)


main(case)
