#!/usr/bin/python3
# Status: open
# Fault: A VM gets `vm arrive` with no `--tenant` on a host that has not heard of it. If you chose its incarnation, or gave it its tenant after it had one, it is in the empty tenant, and may share memory with the VMs there.
# Harm: operations
# Rank: 55
# Why: That host cannot tell it from a VM that never had a tenant, which must keep its rings.
"""A VM of the tenant red migrates between two hosts that are in no fleet, and `vm arrive` has no --tenant.
Its orchestrator has chosen its incarnation.

`control` gives it.
"""

from rig.namespaces import CONTROL, main


def case(rig):
    one, two = rig.host("one", "10.77.0.1").start(), rig.host("two", "10.77.0.2").start()
    db = rig.vm("db", "10.77.0.11")
    run = db.add(one, "--tenant", "red", "--incarnation", "7")
    one.ask("vm", "depart", "db")
    two.ask("vm", "arrive", "db", "--netns", db.netns, "--incarnation", run, *["--tenant", "red"] * CONTROL)
    print("expected: any tenant but the empty one\ncame:    ", repr(tenant := two.vms()["db"]["tenant"]))
    return tenant != ""


main(case)
