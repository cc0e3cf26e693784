#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""`debug` is in a's network when the operator gives a red. A later `debug` has an unrelated namespace to itself,
and must not be in red.

`control`: the later container has another id.
"""
from rig.box import CONTROL, main
from scenarios.reused_ids import Containers
from scenarios.tenants import Steps


def case(host):
    check, containers = Steps(), Containers(host, "a", "b")
    containers.give_tenant_beside("debug", "a", "red")
    later = "debug2" if CONTROL else "debug"
    containers.start(later, "b")
    check("it is in red", containers.tenants()[later] == "red", False)
    return check


main(case, seconds=200)
