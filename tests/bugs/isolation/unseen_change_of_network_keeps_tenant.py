#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""Two containers move to another tenant's network while the agent is away, and stay in the old tenant. The one that keeps
its address cannot be told from old files, so it must share with neither.

`control` leaves the agent running.
"""

from rig.namespaces import CONTROL, main, until
from scenarios.tenants import plugin


def case(rig):
    def tenants():
        return {name: vm["tenant"][:5] for name, vm in host.vms().items()}

    host, web, db = rig.host().start(), rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    plugin(host, "ADD", web), plugin(host, "ADD", db)
    CONTROL or host.stop()
    for vm, address in (web, "10.78.0.11"), (db, db.address):
        plugin(host, "DEL", vm)
        vm.ip("address", "flush", "dev", "eth0"), vm.ip("address", "add", f"{address}/24", "dev", "eth0")
        plugin(host, "ADD", vm, "back", address, "bank")
    CONTROL or host.start()
    expected = {"web": "bank", "db": "bank" if CONTROL else "unkno"}
    until(lambda: tenants() == expected, 20)
    print(f"expected: {expected}\ncame:     {tenants()}")
    return tenants() == expected


main(case)
