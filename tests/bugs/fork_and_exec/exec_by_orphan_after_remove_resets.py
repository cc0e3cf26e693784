#!/usr/bin/python3
# Status: fixed
"""docs/migration.md: after `remove NAME`, "Connections to it are not reset". D13, D14. Stragglers are only the
known guests and their present children (src/agent/local/local.cpp, AwaitStragglers), not the namespace's processes.

`leave`: with no fork, after `agent leave` and a reload, since a new worker does not survey a released VM.
`control` has neither.
"""

import sys
import time

from rig import namespaces
from rig.namespaces import CONTROL, main, until


def case(rig):
    if not CONTROL and "leave" not in sys.argv:
        namespaces.HOLD = namespaces.HOLD.replace('print("holding', 'os.fork() and os._exit(0)\nprint("holding')
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    hold, feed = rig.leave_unread(host, web, db, host.command, "env", "-i", "/bin/cat")
    time.sleep(1)
    if not CONTROL and "leave" in sys.argv:
        host.ask("agent", "leave"), host.ask("agent", "reload")
    host.ask("vm", "remove", "db")
    time.sleep(2)
    hold.tell(), time.sleep(0.3), feed.tell()
    until(lambda: hold.lines[2:], 15)
    print(f"expected: first;second;\ncame:     {hold.lines[2:]}")
    return hold.lines[2:] == ["first;second;"]


main(case)
