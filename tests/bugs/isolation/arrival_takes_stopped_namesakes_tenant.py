#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""The tenant red once had a VM `db` on host 2, which was stopped and removed. Another `db`, which has never had a
tenant, migrates there. `vm add` would refuse it red and warn, but `vm arrive` puts it in red.

`control` gives red's VM another name.
"""

from rig.hosts import CONTROL, Host, Vm, run


def case():
    one, two = Host(1), Host(2)
    earlier = Vm("other" if CONTROL else "db", two, "10.9.0.9").add("--tenant red")
    two.nw(f"vm remove {earlier.name}")
    earlier.crash()
    db = Vm("db", one, "10.0.0.2").add()
    one.nw("vm depart db")
    db.move_link(two)
    db.new_process()
    db.arrive()
    one.nw("vm remove db")
    tenant = two.vms()["db"]["tenant"]
    print(f"expected: the empty tenant\ncame:     {tenant!r}")
    return tenant == ""


run(case)
