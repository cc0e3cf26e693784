#!/usr/bin/python3
# Status: fixed
"""The agent gets SIGTERM, and none follows. A connection is idle until well after `restart_seconds`. What is
written then must go over TCP, so that a program outside Nearwire that inherits the socket can read it.

`control` stops the agent by SIGINT, which seals at once.
"""

import os
import signal
import time

from rig import namespaces as programs
from rig.namespaces import CONTROL, NEARWIRE, main, until

programs.HOLD = programs.HOLD.replace('print("holding"', 'peer.recv(6)\nprint("holding"').replace(
    "execvp(sys.argv[1], sys.argv[1:])", "execve(sys.argv[1], sys.argv[1:], {})"
)


def case(rig):
    host = rig.host()
    host.config.write_text("restart_seconds = 1\n")
    host.start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    hold, feed = rig.leave_unread(host, web, db, NEARWIRE, "/bin/cat")
    os.kill(host.agent.pid, signal.SIGINT if CONTROL else signal.SIGTERM)
    host.agent.process.wait(15)
    time.sleep(3)
    before = db.packets()
    feed.tell()
    until(lambda: db.packets() > before, 10, "the end of the stream")
    hold.tell()
    until(lambda: hold.process.poll() is not None and len(hold.lines) > 2, 15)
    print(f"expected: cat prints second;\ncame:     {hold.lines[2:]}")
    return hold.lines[2:] == ["second;"]


main(case)
