#!/usr/bin/python3
# Status: open
# Fault: If a VM's `--pid` ends while no agent runs, a program that started in that absence keeps its connections until `vm remove --crashed`.
# Harm: delay
# Rank: 56
# Why: The next agent cannot tell that program from the VM's next run.
"""While no agent runs, a VM starts a server and then its --pid ends. The server lives on, and its client gets no error
from the next agent.

Control: the server starts before the agent stops.
"""

import time

from rig.namespaces import CONTROL, main


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    anchor = rig.anchor()
    web.add(host), db.add(host, "--pid", anchor.pid)
    if not CONTROL:
        host.stop()
    time.sleep(0.2)
    ask, _ = rig.talk(web, db)
    assert ask.is_talking()
    if CONTROL:
        host.stop()
    anchor.kill()
    host.start()
    error = ask.said("error", 3)
    assert "db" not in host.vms(), "the agent has not noticed the end"
    print(f"expected: an error\ncame:     {error or 'none'}")
    return bool(error)


main(case)
