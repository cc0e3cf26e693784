#!/usr/bin/python3
# Status: fixed
# Ringless: The two VMs must stay on TCP.
"""`--tenant` "lasts as long as the VM's network namespace". The VM must stay red, or its tenant must be unknown.

`control` keeps the name.
"""

import time

from rig.namespaces import CONTROL, main, until


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    db.add(host), web.add(host, "--tenant", "red")
    host.ask("vm", "remove", "web")
    web.name = "web" if CONTROL else "www"
    web.add(host)

    rig.talk(web, db)
    shares = until(lambda: time.sleep(0.2) or host.ring_bytes() > 0, 5)
    tenant = host.vms()[web.name]["tenant"]
    print(f"expected: it is red or unknown, with no rings to db\ncame:     it is {tenant!r}, and has rings: {shares}")
    return tenant != "" and not shares


main(case)
