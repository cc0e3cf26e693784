#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""A VM that `vm add --tenant` has isolated departs with images, and arrives from them on another host. It is in the empty
tenant there.

`control` names the tenant again.
"""

from rig.namespaces import CONTROL, main


def case(rig):
    one, two = rig.host().start(), rig.host("host2", "10.77.0.2").start()
    images = "--images", rig.folder / "images"
    rig.vm("db", "10.77.0.12").add(one, "--tenant", "red")
    one.ask("vm", "depart", "db", *images)
    two.ask("vm", "arrive", "db", "--netns", rig.vm("copy", "10.77.0.12").netns, *images, *["--tenant", "red"] * CONTROL)
    came = two.vms()["db"]["tenant"]
    print(f"expected: 'red'\ncame:     {came!r}")
    return came == "red"


main(case)
