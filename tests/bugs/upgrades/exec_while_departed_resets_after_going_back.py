#!/usr/bin/python3
# Status: fixed
# Needs: release-0.5.0
"""A program has ring bytes unread when its VM departs. Its host goes back to 0.5.0, and it then
executes another program. That must get the bytes.

`control` leaves the departure out.
"""

import time

from rig.namespaces import CONTROL, NEARWIRE, OLD, install, main, until


def case(rig):
    command = install(NEARWIRE, rig.folder / "usr")
    host = rig.host(command=command).start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    hold, feed = rig.leave_unread(host, web, db, command, "/bin/cat")
    CONTROL or host.ask("vm", "depart", "db")
    install(OLD, rig.folder / "usr")
    host.ask("agent", "reload")
    hold.tell()
    time.sleep(0.3)
    feed.tell()
    until(lambda: hold.process.poll() is not None and len(hold.lines) > 2, 15)
    print(f"expected: cat prints first;second;\ncame:     {hold.lines[2:]}")
    return hold.lines[2:] == ["first;second;"]


main(case)
