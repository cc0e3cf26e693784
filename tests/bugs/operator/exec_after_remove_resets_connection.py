#!/usr/bin/python3
"""`vm remove` leaves ring bytes unread in a VM that runs on. Its program then executes one outside Nearwire, and
finds no agent to hand them back, so the connection is reset. Once that program has ended, the agent must not hold
the namespace.

Control: the VM stays registered until the end.
"""

import time

from rig import CONTROL, NEARWIRE, main, sh, until


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    hold, feed = rig.leave_unread(host, web, db, NEARWIRE, "env", "-u", "LD_PRELOAD", "cat")
    if not CONTROL:
        host.ask("vm", "remove", "db")
    hold.tell()
    time.sleep(0.3)
    feed.tell()
    until(lambda: hold.process.poll() is not None and len(hold.lines) > 2, 15)
    host.ask("vm", "remove", "db")
    is_free = until(lambda: "nearwire" not in sh("nsenter", f"--net={db.netns}", "ss", "-xl").stdout, 10)
    print("expected: cat prints first;second; and the agent lets go of the namespace")
    print(f"came:     {hold.lines[2:]}, and it has {'' if is_free else 'not '}let go")
    return hold.lines[2:] == ["first;second;"] and is_free


main(case)
