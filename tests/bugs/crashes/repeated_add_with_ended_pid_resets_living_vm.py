#!/usr/bin/python3
# Status: fixed
"""A VM is restarted and registered with its new --pid. The first run's `vm add` is then repeated (a late
retry; "each can be repeated"). Its pid no longer exists, yet the command succeeds, the living VM is
unregistered, and its connections are reset. Any --pid that names no process does the same, such as a living
thread's id.

Control: the second run's `vm add` is the one repeated.
"""

import time

from rig.namespaces import CONTROL, main


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    first, second = rig.anchor(), rig.anchor()
    web.add(host), db.add(host, "--pid", first.pid)
    host.ask("vm", "remove", "db")
    first.kill()
    db.add(host, "--pid", second.pid)
    time.sleep(1)
    client, _ = rig.talk(web, db)
    host.wait_for_rings()
    done = host.ask(
        "vm", "add", "db", "--netns", db.netns, "--pid", (second if CONTROL else first).pid, check=False
    )
    error = client.said("error", 3)
    print("expected: the connection goes on, and db stays registered")
    print(f"came:     exit {done.returncode}, {error or 'it goes on'}, registered: {list(host.vms())}")
    return not error and "db" in host.vms()


main(case)
