#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""`vm depart --images` is repeated after `vm remove`. It fails, and `vm arrive --images` is then refused.

`control` does not repeat the departure.
"""

from rig.namespaces import CONTROL, main


def case(rig):
    one, two = rig.host("one", "10.77.0.1").start(), rig.host("two", "10.77.0.2").start()
    db, images = rig.vm("db", "10.77.0.12"), rig.folder / "images"
    db.add(one, "--tenant", "red")
    one.ask("vm", "depart", "db", "--images", images)
    one.ask("vm", "remove", "db")
    if not CONTROL:
        one.ask("vm", "depart", "db", "--images", images, check=False)
    arrival = two.ask("vm", "arrive", "db", "--netns", db.netns, "--images", images, check=False)
    print(f"expected: it arrives\ncame:     {arrival.returncode} {arrival.stderr.strip()}")
    return arrival.returncode == 0


main(case)
