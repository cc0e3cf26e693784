#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how a service or its agent starts and stops, which needs no ring.
# Needs: installed
"""A service that is ordered before network.target, as routing daemons and resolvers are, gets the drop-in. That
orders it after nearwire.service, which is after network.target. systemd breaks the cycle by dropping a job, so when the target that wants
them is started, as at boot, one of the three is left out (K20: the service starts whatever happens; K22).

`control` leaves the drop-in out.
"""

from rig.box import Systemd, main


def case(host):
    return Systemd(host).boots_with("", "network.target")


main(case)
