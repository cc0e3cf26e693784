#!/usr/bin/python3
# Status: open
# Fault: Under containerd, if you give two VMs tenants while each has a sidecar with the same id, the first is in the default tenant after its next restart.
# Harm: operations
# Rank: 65
"""`debug` is in a's network when the operator gives a red, and a later `debug` is in b's when b gets blue.
a is restarted, and must still be in red.

`control`: the second sidecar has another id.
"""
from rig.box import CONTROL, main
from scenarios.reused_ids import Containers
from scenarios.tenants import Steps


def case(host):
    check, containers = Steps(), Containers(host, "a", "b")
    containers.give_tenant_beside("debug", "a", "red")
    containers.give_tenant_beside("debug2" if CONTROL else "debug", "b", "blue")
    containers.delete("a"), containers.start("a", "a")
    check("after a's restart", containers.tenants(), {"a": "red", "b": "blue"})
    return check


main(case, seconds=200)
