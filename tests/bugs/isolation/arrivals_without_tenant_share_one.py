#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""A VM of the tenant red and one of blue migrate to the same host, and `vm arrive` has no --tenant.

`control` gives it.
"""

from rig.namespaces import CONTROL, main, until


def case(rig):
    one, two = rig.host("one", "10.77.0.1"), rig.host("two", "10.77.0.2")
    one.join(two), two.join(one), one.start(), two.start()
    vms = {"red": rig.vm("db", "10.77.0.11"), "blue": rig.vm("web", "10.77.0.12")}
    runs = {tenant: vm.add(one, "--tenant", tenant) for tenant, vm in vms.items()}
    until(lambda: two.status()["fleet"]["addresses"] >= 2, 60, "the news")
    for tenant, vm in vms.items():
        one.ask("vm", "depart", vm.name, "--to", "two")
        more = ["--tenant", tenant] * CONTROL
        two.ask("vm", "arrive", vm.name, "--netns", vm.netns, "--incarnation", runs[tenant], *more)
    tenants = {vm["tenant"] for vm in two.vms().values()}
    print("expected: two tenants\ncame:    ", tenants)
    return len(tenants) == 2


main(case)
