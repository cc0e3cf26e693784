#!/usr/bin/python3
# Status: fixed
"""A VM of the tenant red migrates between two hosts that are in no fleet, and `vm arrive` has no --tenant.
Its orchestrator has chosen its incarnation.

Another VM has no tenant, migrates as the manual says, and must use rings with a VM of its new host.

`control` gives the option.
"""

import json

from rig.namespaces import CONTROL, main, until


def case(rig):
    def move(vm, *words, tenant):
        run = vm.add(one, *words)
        one.ask("vm", "depart", vm.name)
        return two.ask("vm", "arrive", vm.name, "--netns", vm.netns, "--incarnation", run, *tenant).stderr

    one, two = rig.host("one", "10.77.0.1").start(), rig.host("two", "10.77.0.2").start()
    db, web, cache = rig.vm("db", "10.77.0.11"), rig.vm("web", "10.77.0.12"), rig.vm("cache", "10.77.0.13")
    said = move(db, "--tenant", "red", "--incarnation", "7", tenant=["--tenant", "red"] * CONTROL)
    move(web, tenant=["--tenant", ""])
    cache.add(two)
    rig.talk(web, cache)
    until(lambda: any(each["path"] == "shm" for each in json.loads(two.ask("ss", "--json").stdout)), 60, "rings")
    print("expected: any tenant but the empty one\ncame:    ", repr(tenant := two.vms()["db"]["tenant"]))
    return tenant != "" and ("--tenant" in said) != CONTROL


main(case)
