#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a change of the installation does to agents and programs, which needs no ring.
"""The package's removal is cut short after its `agent leave`. The next agent registers no VM, old or new.

`control` has no removal.
"""

import re

from rig.namespaces import CONTROL, main, until
from scenarios.removal import PACKAGING
from scenarios.tenants import Steps, plugin

LEAVE = re.search(r"nearwire (agent leave.*) --state-dir", (PACKAGING / "debian/prerm").read_text())[1].split()


def case(rig):
    check = Steps()
    host = rig.host().start()
    plugin(host, "ADD", rig.vm("web", "10.77.0.11"))
    rig.vm("db", "10.77.0.12").add(host)
    CONTROL or host.ask(*LEAVE)
    host.stop(), host.start()
    plugin(host, "ADD", rig.vm("new", "10.77.0.13"))
    until(lambda: len(host.vms()) == 3, 20)
    check("VMs", sorted(host.vms()), ["db", "new", "web"])
    host.ask("agent", "leave")
    CONTROL or host.ask(*LEAVE)
    host.stop(), host.start()
    check("after the operator's own leave", list(host.vms()), [])
    return check


main(case)
