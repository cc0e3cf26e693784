#!/usr/bin/python3
# Status: fixed
"""The agent has a hard limit of 256 open files, and VMs are added until it refuses one. By then it has none left for a
hand-back, so a program that executes another on unread ring bytes loses the connection.

Control: only five are added.
"""

import time

from rig.namespaces import CONTROL, NEARWIRE, main, sh, until


def case(rig):
    host = rig.host()
    host.launcher = ["prlimit", "--nofile=256"]
    host.start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    hold, feed = rig.leave_unread(host, web, db, NEARWIRE, "/bin/cat")
    for number in range(5 if CONTROL else 40):
        netns = f"/run/netns/{rig.netns(str(number))}"
        added = host.ask("vm", "add", number, "--netns", netns, "--address", f"10.1.0.{number + 1}", check=False)
        if added.returncode != 0:
            print(added.stderr, end="")
            break
    free = 256 - len(sh("ls", f"/proc/{host.status()['worker_pid']}/fd").stdout.split())
    hold.tell()
    time.sleep(0.3)
    feed.tell()
    until(lambda: hold.process.poll() is not None and len(hold.lines) > 2, 15)
    print(f"expected: first;second; and over 30 files free\ncame:     {hold.lines[2:]} and {free}")
    return hold.lines[2:] == ["first;second;"] and free > 30


main(case)
