#!/usr/bin/python3
# Status: fixed
# Ringless: The two VMs must stay on TCP.
"""`web` and `db` are declared as red. The operator declares `web` as blue, "from its next start on", and restarts it:
its process ends, and `vm add` registers the next run in the same namespace. It must be blue, and stay on TCP.

`control` makes no earlier declaration for `web`.
"""

import time

from rig.namespaces import CONTROL, main, until


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    for name in ["db"] if CONTROL else ["db", "web"]:
        host.ask("tenant", "set", f"vm/{name}", "red")
    first_run = rig.anchor()
    db.add(host)
    first = web.add(host, "--pid", first_run.pid)

    host.ask("tenant", "set", "vm/web", "blue")
    first_run.kill()
    until(lambda: "web" not in host.vms(), 30, "the end of the first run")
    second = web.add(host, "--pid", rig.anchor().pid)
    assert first != second

    rig.talk(web, db)
    shares = until(lambda: time.sleep(0.2) or host.ring_bytes() > 0, 5)
    tenant = host.vms()["web"]["tenant"]
    print(host.ask("tenant", "list").stdout)
    print(f"expected: web is blue, and has no rings to db\ncame:     web is {tenant}, and has rings: {shares}")
    return tenant == "blue" and not shares


main(case)
