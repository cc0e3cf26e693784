#!/usr/bin/python3
# Status: fixed
# Ringless: It checks who may use the agent, and how it files their VMs, which needs no ring.
"""`vm add` gives a container a tenant and one more address, or `vm remove` takes it out. Each later registration by its
runtime, or from its files, undoes that.

`control` has no such registration.
"""

from rig.namespaces import CONTROL, main, until
from scenarios.tenants import Steps, plugin

FIRST, FLOATING, SECOND = "10.77.0.12", "10.77.0.99", "10.78.0.12"


def case(rig):
    def expect(step, *addresses):
        vm = until(lambda: host.vms().get("db"), 60, "db")
        check(step, (vm["tenant"], sorted(vm["addresses"])), ("private", list(addresses)))

    check = Steps()
    host, db = rig.host().start(), rig.vm("db", FIRST)
    plugin(host, "ADD", db)
    db.ip("address", "add", f"{FLOATING}/32", "dev", "eth0")
    db.add(host, "--tenant", "private")
    host.ask("agent", "reload")
    expect("the command", FIRST, FLOATING)
    if CONTROL:
        return check
    plugin(host, "ADD", db)
    expect("a repeated ADD", FIRST, FLOATING)
    db.ip("address", "add", f"{SECOND}/24", "dev", "eth0")
    plugin(host, "ADD", db, "back", SECOND)
    expect("a second network", FIRST, FLOATING, SECOND)
    plugin(host, "DEL", db, "back", SECOND)
    expect("its end", FIRST, FLOATING)
    plugin(host, "DEL", db)
    host.stop(), host.start()
    plugin(host, "ADD", db)
    expect("a time with no network", FIRST, FLOATING)
    host.ask("agent", "leave"), host.ask("agent", "leave", "--undo")
    expect("a leave", FIRST, FLOATING)
    plugin(host, "ADD", db, "back", SECOND)
    host.ask("vm", "remove", "db")
    plugin(host, "DEL", db, "back", SECOND)
    check("a DEL after a removal", list(host.vms()), [])
    db.add(host, "--address", FIRST)
    expect("added again", FIRST)
    return check


main(case)
