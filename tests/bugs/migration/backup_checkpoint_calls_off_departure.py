#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""After `vm depart` nothing may be written to a VM's rings until `vm arrive` (M6, M13).

`control` leaves the checkpoint out.
"""

from rig.box import CONTROL, NEARWIRE, run, until
from scenarios.numbered_pair import Pair, main


def case(host):
    pair = Pair(host).start()
    run(NEARWIRE, "vm", "depart", "reader")
    if not CONTROL:
        pair.container("checkpoint", "--leave-running", "reader")
    has_rings = until(pair.is_on_rings, "rings", 10, fatal=False)
    print("expected: no rings\ncame:    ", has_rings, {vm["name"]: vm["state"] for vm in host.ask("vm", "list")})
    return not has_rings


main(case)
