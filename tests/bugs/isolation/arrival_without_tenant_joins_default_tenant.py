#!/usr/bin/python3
# Status: fixed
# Ringless: It checks who may use the agent, and how it files their VMs, which needs no ring.
"""A VM of the tenant red migrates, and `vm arrive` has no --tenant. It must not join the VMs that have
none, since the fleet knows that this run of it has another. A second `arrive` with the tenant puts that right.

`control` gives the first `arrive` the tenant.
"""

from rig.namespaces import CONTROL, main, until
from scenarios.tenants import Steps


def case(rig):
    def arrive(vm, *words):
        return two.ask("vm", "arrive", vm.name, "--netns", vm.netns, "--incarnation", runs[vm], *words).stderr

    check = Steps()
    one, two = rig.host("one", "10.77.0.1"), rig.host("two", "10.77.0.2")
    one.join(two), two.join(one), one.start(), two.start()
    db, web = rig.vm("db", "10.77.0.11"), rig.vm("web", "10.77.0.12")
    runs = {db: db.add(one, "--tenant", "red"), web: web.add(one)}
    until(lambda: two.status()["fleet"]["addresses"] >= 2, 60, "the news")
    one.ask("vm", "depart", "db", "--to", "two"), one.ask("vm", "depart", "web", "--to", "two")
    said = arrive(db, *["--tenant", "red"] * CONTROL)
    check("a warning", "--tenant" in said, not CONTROL)
    check("in the empty tenant", two.vms()["db"]["tenant"] == "", False)
    arrive(db, "--tenant", "red")
    check("with the option", two.vms()["db"]["tenant"], "red")
    check("one that had none", (arrive(web, "--tenant", ""), two.vms()["web"]["tenant"]), ("", ""))
    return check


main(case)
