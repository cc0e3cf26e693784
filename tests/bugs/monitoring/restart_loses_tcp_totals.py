#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a command reports, which needs no ring.
"""The agent is stopped and started. What a VM then sends over TCP, until the agent's first look at it, is in no total.

Control: the agent runs on.
"""

import time

from rig.namespaces import CONTROL, main


def case(rig):
    host = rig.host().start()
    web, far = rig.vm("web", "10.77.0.11"), rig.vm("far", "10.77.0.12")
    web.add(host)
    if not CONTROL:
        host.stop(), host.start_unasked()
    time.sleep(0.5)
    rig.send_bulk(web, far)
    return host.has_counted_bulk()


main(case)
