#!/usr/bin/python3
# Status: fixed
"""`agent leave` and `agent reload` each "drop no connection" (O10), and a leave "lasts through reloads". But
the doors that take hand-backs from the VMs that have left (Registry::released_) are in no record, so the next
worker opens none. A program with ring bytes that the leave left unread then executes one outside Nearwire: it
stalls for 5 s, the bytes are lost and both ends get ECONNRESET, although the agent is up and idle.

Control: no reload after the leave.
"""

from rig.namespaces import CONTROL, NEARWIRE, cat_gets_all, main


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    hold, feed = rig.leave_unread(host, web, db, NEARWIRE, "env", "-u", "LD_PRELOAD", "cat")
    host.ask("agent", "leave")
    if not CONTROL:
        host.ask("agent", "reload")
    return cat_gets_all(hold, feed)


main(case)
