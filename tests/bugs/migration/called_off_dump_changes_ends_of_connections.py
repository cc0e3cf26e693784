#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""As dump_confuses_ends_of_connections, but the departure is called off. No error may be lost or come twice. The reset that comes
meanwhile must wait for the arrival, since a dump might lose it.
"""

from rig.two_vms import verdict, within
from scenarios.ended_connections import abort_the_last, conclude, folder, host

host.nearwire(f"vm depart b --images {folder}/images")
abort_the_last()
if within(1, lambda: not host.inside("b", "ss -Htn state established")):
    print("a reset has come between the departure and the dump")
    verdict(False)
host.nearwire("vm arrive b")
conclude()
