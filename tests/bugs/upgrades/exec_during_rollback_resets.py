#!/usr/bin/python3
# Status: fixed
# Needs: release-0.5.0
"""Release 0.5.0 is installed over this one. While the agent is being replaced, a running program executes
another on unread ring bytes. That gets the earlier release's library, and reads ECONNRESET.

`control` installs this release again.
"""

import signal
import time

from rig.namespaces import CONTROL, NEARWIRE, OLD, install, main, until


def case(rig):
    command = install(NEARWIRE, rig.folder / "usr")
    host = rig.host(command=command).start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    hold, feed = rig.leave_unread(host, web, db, command, "/bin/cat")
    install(NEARWIRE if CONTROL else OLD, rig.folder / "usr")
    host.stop(signal.SIGINT), hold.tell()
    time.sleep(0.2)
    host.start(), feed.tell()
    until(lambda: hold.process.poll() is not None and len(hold.lines) > 2, 15)
    print(f"expected: cat prints first;second;\ncame:     {hold.lines[2:]}")
    return hold.lines[2:] == ["first;second;"]


main(case)
