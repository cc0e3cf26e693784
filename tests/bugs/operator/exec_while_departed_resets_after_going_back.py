#!/usr/bin/python3
# Open: the agent of 0.3.0 serves no departed VM, and its library cannot take the bytes over.
"""A program has ring bytes unread when its host goes back to 0.3.0 (needs_0_3_0=True). Its VM departs, and it then
executes another program. The connection is reset.

`control` leaves the departure out.
"""

import time

from rig import CONTROL, NEARWIRE, OLD, install, main, until


def case(rig):
    command = install(NEARWIRE, rig.folder / "usr")
    host = rig.host(command=command).start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    hold, feed = rig.leave_unread(host, web, db, command, "/bin/cat")
    install(OLD, rig.folder / "usr")
    host.ask("agent", "reload")
    CONTROL or host.ask("vm", "depart", "db")
    hold.tell()
    time.sleep(0.3)
    feed.tell()
    until(lambda: hold.process.poll() is not None and len(hold.lines) > 2, 15)
    print(f"expected: cat prints first;second;\ncame:     {hold.lines[2:]}")
    return hold.lines[2:] == ["first;second;"]


main(case)
