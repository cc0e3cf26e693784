#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how the agent files a VM, which needs no ring.
"""A VM of the tenant red migrates between two hosts that are in no fleet, and `vm arrive` has no --tenant.

`control` gives it.
"""

from rig.namespaces import CONTROL, main


def case(rig):
    one, two = rig.host("one", "10.77.0.1").start(), rig.host("two", "10.77.0.2").start()
    db = rig.vm("db", "10.77.0.11")
    run = db.add(one, "--tenant", "red")
    one.ask("vm", "depart", "db")
    two.ask("vm", "arrive", "db", "--netns", db.netns, "--incarnation", run, *["--tenant", "red"] * CONTROL)
    web = rig.vm("web", "10.77.0.12")
    run = web.add(one)
    one.ask("vm", "depart", "web")
    two.ask("vm", "arrive", "web", "--netns", web.netns, "--incarnation", run, "--tenant", "")
    tenants = {name: vm["tenant"] for name, vm in two.vms().items()}
    print("expected: only web, which never had a tenant, is in the empty one\ncame:    ", tenants)
    return tenants["db"] != "" and tenants["web"] == ""


main(case)
