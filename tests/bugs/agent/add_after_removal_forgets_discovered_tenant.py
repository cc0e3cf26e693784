#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""`vm add` takes a discovered VM over, and keeps its tenant or empties it. After a removal, the next `vm add` loses the
first, and discovery undoes the second.

`control` has no removal.
"""

from rig.namespaces import CONTROL, main, until
from scenarios import discovered


def case(rig):
    host, web, db = rig.host(), rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    folder = discovered.enable(rig, host, "blue")
    discovered.mount(rig, folder, web), discovered.mount(rig, folder, db)
    host.start()
    until(lambda: len(host.vms()) == 2, 60, "discovery")
    db.add(host), web.add(host, "--tenant", "")
    if not CONTROL:
        host.ask("vm", "remove", "db", "--crashed"), host.ask("vm", "remove", "web")
    db.add(host)
    host.ask("agent", "reload")
    web.add(host)
    came = {name: vm["tenant"] for name, vm in host.vms().items()}
    print("expected: db in blue, and web in the empty tenant\ncame:    ", came)
    return came == {"db": "blue", "web": ""}


main(case)
