#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""Such a container has no enrolment, and CRIU refuses its descriptors unless the host
departs. docs/migration.md: "A container needs no command of Nearwire's".

`control` gives the containers networks of their own. `plain` uses runc.
"""

from rig.box import CONTROL, NEARWIRE, run
from scenarios.numbered_pair import Pair, main


def case(host):
    pair = Pair(host)
    if not CONTROL:
        run("sh", "-ec", "ip link add uplink up type veth; ip address add 10.88.0.10/24 dev uplink")
        run(NEARWIRE, "vm", "add", "host", "--netns", "/proc/1/ns/net")
    pair.start(*[] if CONTROL else ["--network=host"] * 2)
    return pair.container("checkpoint", "reader", check=False)


main(case)
