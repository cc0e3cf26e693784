#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""An agent has started afresh, and a VM with no `--pid` crashes before it is added again. `vm remove --crashed` succeeds,
and its partner on another host gets no error.

`control` keeps the state folder.
"""

import shutil

from rig.hosts import CONTROL, run, until
from scenarios.reported import partner_is_reset, records_of


def restart(host):
    known = records_of(host)
    host.stop()
    CONTROL or shutil.rmtree(host.state)
    host.start()
    until(lambda: records_of(host) >= known, 60, "the fleet's records")


run(lambda: partner_is_reset(restart))
