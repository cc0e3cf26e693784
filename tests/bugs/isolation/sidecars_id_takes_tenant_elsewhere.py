#!/usr/bin/python3
# Status: open
# Fault: Under containerd, a new container gets the tenant that you gave another VM, if a sidecar with its id was in that VM at the time.
# Harm: operations
# Rank: 65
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
