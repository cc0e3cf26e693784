#!/usr/bin/python3
# Status: fixed
"""Two programs have a busy connection and an idle one when the agent counts their bytes. They end, and the agent keeps a
descriptor for each until a later count, which may never come.

Control: they have no idle connection.
"""

import contextlib
import os
from pathlib import Path

from rig.namespaces import ASK, CONTROL, ECHO, NEARWIRE, main, until

IDLE = "import socket, sys; idle = socket.create_connection((sys.argv[1], 7000))"


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    worker = host.status()["worker_pid"]
    echo = db.python(NEARWIRE, ECHO)
    echo.said("listening", 10, "the server")
    ask = web.python(NEARWIRE, IDLE * (not CONTROL) + ASK, db.address)
    host.wait_for_rings()

    def held():
        links = []
        for link in Path(f"/proc/{worker}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                links.append(os.path.realpath(link))
        return [link for link in links if link.split()[0] in (f"/proc/{echo.pid}", f"/proc/{ask.pid}")]

    assert len(held()) == 2
    # A busy connection that has been offered is found without a look at the idle one.
    host.ask("agent", "drain")
    assert ask.is_talking()
    host.status()
    ask.kill(), echo.kill()
    until(lambda: not held(), 4)
    print(f"expected: []\ncame:     {held()}")
    return not held()


main(case)
