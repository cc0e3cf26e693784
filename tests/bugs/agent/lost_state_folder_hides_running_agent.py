#!/usr/bin/python3
# Status: fixed
"""The state folder is deleted under a running agent. The agent makes it again, with its socket and records,
and `vm` commands work. But from then on `status`, `vm list`, `agent drain` and `agent reload` (and so
`systemctl reload`) say "no agent is running". By reading, so do `ss`, `top`, `doctor`, the other `agent`
commands and the registration of containers, until the supervisor is restarted.

Control: only the folder's contents are deleted.
"""

import os
import shutil
import time

from rig.namespaces import CONTROL, main, sh, until


def delete(folder):
    """A removal fails if it meets one of the agent's writes. The agent's new folder is left alone."""
    original = os.open(folder, os.O_RDONLY)

    def is_gone():
        shutil.rmtree(folder, ignore_errors=True)
        return not os.path.exists(folder) or not os.path.samefile(original, folder)

    until(is_gone, 5, "the folder's removal")


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    client, _ = rig.talk(web, db)
    host.wait_for_rings()

    sh("find", host.state, "-mindepth", "1", "-delete") if CONTROL else delete(host.state)
    time.sleep(6)
    assert client.is_talking() and host.agent.process.poll() is None
    print("expected: every command works")
    right = True
    for words in (
        ["vm", "add", "web", "--netns", web.netns],
        ["status"],
        ["vm", "list"],
        ["agent", "drain"],
        ["agent", "reload"],
    ):
        done = host.ask(*words, check=False)
        print(f"came:     {' '.join(words[:2])}: {done.returncode} {done.stderr.strip()}")
        right &= done.returncode == 0
    return right


main(case)
