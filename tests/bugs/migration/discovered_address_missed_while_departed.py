#!/usr/bin/python3
# Status: fixed
"""A discovered VM gains an address while it is departed, and `vm arrive NAME` then calls the migration off.
The address is never registered, so connections to it stay on TCP, and are not covered by a crash report.

Control: the address is added after the migration is called off.
"""

import time

from scenarios import discovered
from rig.namespaces import CONTROL, main, until


def case(rig):
    host = rig.host()
    folder = discovered.enable(rig, host)
    host.start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    time.sleep(3)  # until the link-local addresses have settled, since each change has the list read again
    discovered.mount(rig, folder, web), discovered.mount(rig, folder, db)
    host.ask("vm", "depart", "db")
    if CONTROL:
        host.ask("vm", "arrive", "db")
    db.ip("address", "add", "10.77.0.50/24", "dev", "eth0")
    time.sleep(0.5)
    host.ask("vm", "arrive", "db")
    db.address = "10.77.0.50"
    rig.talk(web, db)
    on_rings = until(lambda: host.ring_bytes_in(0.3) > 0, 8)
    print("expected: db has 10.77.0.50, and rings")
    print(f"came:     db has {host.vms()['db']['addresses']}, rings: {on_rings}")
    return on_rings


main(case)
