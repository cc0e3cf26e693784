#!/usr/bin/python3
# Status: fixed
"""A VM departs and runs on. `ss` should list its connection, with the reason `migrating`.

`control` leaves the departure out.
"""

from rig.namespaces import CONTROL, main


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    rig.talk(web, db)
    host.wait_for_rings()
    CONTROL or host.ask("vm", "depart", "db")
    listed = host.call("connections", name="db")
    print("expected: one connection\ncame:    ", listed)
    return len(listed) == 1


main(case)
