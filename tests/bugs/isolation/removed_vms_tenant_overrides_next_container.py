#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""A VM that was given a tenant by hand is removed, or a container with one is deleted. The next container in that
namespace gets the tenant, in place of its own.

`control` gives no tenant by hand.
"""

from rig.namespaces import CONTROL, main
from scenarios.tenants import Steps, plugin


def case(rig):
    check, by_hand = Steps(), [] if CONTROL else ["--tenant", "red"]
    host, vm = rig.host().start(), rig.vm("first", "10.77.0.12")
    vm.add(host, *by_hand)
    host.ask("vm", "remove", "first")
    for vm.name in "second", "third":
        plugin(host, "ADD", vm)
        check(vm.name, host.vms()[vm.name]["tenant"], "shop")
        vm.add(host, *by_hand)
        plugin(host, "DEL", vm)
    return check


main(case)
