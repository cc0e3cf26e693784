#!/usr/bin/python3
# Status: fixed
"""The state folder's contents are put back from a copy (`cp -a`) under a running agent. That puts a dead
socket file in the place of control.sock. The agent never listens again: `status`, `vm depart` and `agent
reload` all fail with "no agent answers", though the worker is healthy.

Control: the copy has no control.sock, as with tar.
"""

import time

from rig.namespaces import CONTROL, back_up, main, sh


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    client, _ = rig.talk(web, db)
    host.wait_for_rings()

    backup = rig.folder / "backup"
    back_up("cp", "-aT", host.state, backup)
    if CONTROL:
        (backup / "control.sock").unlink()
    sh("cp", "-a", f"{backup}/.", host.state)
    time.sleep(10)
    assert client.is_talking() and host.agent.process.poll() is None
    print("expected: every command works")
    right = True
    for words in ["status"], ["vm", "depart", "db"], ["agent", "reload"]:
        done = host.ask(*words, check=False)
        print(f"came:     {' '.join(words[:2])}: {done.returncode} {done.stderr.strip()}")
        right &= done.returncode == 0
    return right


main(case)
