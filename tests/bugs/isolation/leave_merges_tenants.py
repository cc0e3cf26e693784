#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""After `agent leave` and its undoing, `vm add` puts a VM in the empty tenant, and discovery in its own.

`control` has no leave.
"""

from rig.namespaces import CONTROL, main
from scenarios import discovered
from scenarios.tenants import Steps


def case(rig):
    def tenants():
        return {name: vm["tenant"] for name, vm in host.vms().items()}

    check = Steps()
    host, web, db = rig.host(), rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    discovered.mount(rig, discovered.enable(rig, host, "found"), db)
    host.start()
    web.add(host, "--tenant", "red"), db.add(host, "--tenant", "blue")
    if not CONTROL:
        host.ask("agent", "leave"), host.ask("agent", "reload"), host.ask("agent", "leave", "--undo")
        check("the undoing", tenants(), {})
    web.add(host), db.add(host)
    check("added again", tenants(), {"web": "red", "db": "blue"})
    return check


main(case)
