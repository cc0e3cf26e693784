#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""A VM of a named tenant gains an address, and the operator runs `vm add` for it as the manual says. With no --tenant,
that moves it out of its tenant, so its connections leave their rings and lose their crash errors.

Control: the tenant is named again.
"""

from rig.namespaces import CONTROL, main


def case(rig):
    host = rig.host().start()
    db = rig.vm("db", "10.77.0.12")
    db.add(host, "--tenant", "shop")
    db.ip("address", "add", "10.77.0.13/24", "dev", "eth0")
    db.add(host, *["--tenant", "shop"] * CONTROL)
    kept = host.vms()["db"]
    db.add(host, "--tenant", "")
    moved = host.vms()["db"]
    print("expected: 'shop' with 2 addresses, and '' once that is asked for")
    print(f"came:     {kept['tenant']!r} with {len(kept['addresses'])}, and {moved['tenant']!r}")
    return (kept["tenant"], len(kept["addresses"]), moved["tenant"]) == ("shop", 2, "")


main(case)
