#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how a service or its agent starts and stops, which needs no ring.
# Needs: installed
"""A service with DefaultDependencies=no that is ordered before basic.target, as a resolver is, gets the drop-in. That
orders it after the agent, whose unit comes after basic.target. systemd breaks the cycle by leaving one of them out.

`control` leaves the drop-in out.
"""

from rig.box import Systemd, main


def case(host):
    return Systemd(host).boots_with("DefaultDependencies=no\n", "basic.target")


main(case)
