#!/usr/bin/python3
# Status: fixed
# Ringless: The two VMs must stay on TCP.
"""`web` runs with no tenant, and is declared as red "from its next start on". It restarts, and is added with a higher
incarnation. It must be red, and share no memory with `db`, which has no tenant.

`control` reports the first run's end by `vm remove --crashed`.
"""

import time

from rig.namespaces import CONTROL, main, until


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    db.add(host), web.add(host, "--incarnation", 1)
    host.ask("tenant", "set", "vm/web", "red")
    if CONTROL:
        host.ask("vm", "remove", "web", "--crashed")
    web.add(host, "--incarnation", 2)

    rig.talk(web, db)
    shares = until(lambda: time.sleep(0.2) or host.ring_bytes() > 0, 5)
    tenant = host.vms()["web"]["tenant"]
    print(f"expected: web is 'red', and has no rings to db\ncame:     web is {tenant!r}, and has rings: {shares}")
    return tenant == "red" and not shares


main(case)
