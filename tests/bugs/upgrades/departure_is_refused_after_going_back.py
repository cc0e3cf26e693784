#!/usr/bin/python3
# Status: fixed
# Needs: release-0.5.0
"""A program has ring bytes unread when its host goes back to 0.5.0. Its VM departs, and it then
executes another program. The departure must work, and that program must get the bytes.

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
    install(OLD, rig.folder / "usr")
    host.ask("agent", "reload")
    refusal = "" if CONTROL else host.ask("vm", "depart", "db", check=False).stderr
    hold.tell()
    time.sleep(0.3)
    feed.tell()
    until(lambda: hold.process.poll() is not None and len(hold.lines) > 2, 15)
    print(f"expected: cat prints first;second;\ncame:     {hold.lines[2:]} {refusal}")
    return hold.lines[2:] == ["first;second;"] and not refusal


main(case)
