"""A VM that is removed with ring bytes unread, and runs on."""

import time

from rig.namespaces import NEARWIRE, sh, until


def hands_back_after(rig, *commands):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    hold, feed = rig.leave_unread(host, web, db, NEARWIRE, "env", "-u", "LD_PRELOAD", "cat")
    for words in commands:
        host.ask(*words.split())
    hold.tell()
    time.sleep(0.3)
    feed.tell()
    until(lambda: hold.process.poll() is not None and len(hold.lines) > 2, 15)
    host.ask("vm", "remove", "db")
    is_free = until(lambda: "nearwire" not in sh("nsenter", f"--net={db.netns}", "ss", "-xl").stdout, 10)
    print("expected: cat prints first;second; and the agent lets go of the namespace")
    print(f"came:     {hold.lines[2:]}, and it has {'' if is_free else 'not '}let go")
    return hold.lines[2:] == ["first;second;"] and is_free
