#!/usr/bin/python3
# Status: fixed
# Needs: release-0.5.0
"""After an upgrade, a program of 0.5.0 has ring bytes unread. Its VM departs, and it then executes a program
outside Nearwire. That must get the bytes or, as CHANGELOG.md allows, an error before any byte.

`control` leaves the departure out.
"""

import time

from rig import namespaces as programs
from rig.namespaces import CONTROL, NEARWIRE, OLD, install, main, until

programs.HOLD = programs.HOLD.replace("execvp(sys.argv[1], sys.argv[1:])", "execve(sys.argv[1], sys.argv[1:], {})")


def case(rig):
    command = install(OLD, rig.folder / "usr")
    host = rig.host(command=command).start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    hold, feed = rig.leave_unread(host, web, db, command, "/bin/cat")
    host.ask("agent", "drain")
    install(NEARWIRE, rig.folder / "usr")
    host.ask("agent", "reload")
    host.ask("agent", "undrain")
    CONTROL or host.ask("vm", "depart", "db")
    hold.tell()
    time.sleep(0.3)
    feed.tell()
    until(lambda: hold.process.poll() is not None and len(hold.lines) > 2, 30)
    print(f"expected: cat prints first;second;\ncame:     {hold.lines[2:]}")
    return hold.lines[2:] in (["first;second;"], ["/bin/cat: -: Connection reset by peer"])


main(case)
