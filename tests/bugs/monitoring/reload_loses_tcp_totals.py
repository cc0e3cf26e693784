#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a command reports, which needs no ring.
""""The totals survive migrations and the agent's restarts." But an orderly `agent reload` or restart loses
all that went over TCP since the last look (up to 10 s, or 35 s for a VM that had been idle), and until the
next worker's first look. REMOTE, LOCAL TCP and UNSEEN never get those bytes, though the connections are
still open, so SHARE is too high.

Control: no reload.
"""

import time

from rig.namespaces import CONTROL, main


def case(rig):
    host = rig.host().start()
    web, far = rig.vm("web", "10.77.0.11"), rig.vm("far", "10.77.0.12")
    web.add(host)
    time.sleep(2)
    rig.send_bulk(web, far)
    time.sleep(0.5)
    if not CONTROL:
        host.ask("agent", "reload")
    return host.has_counted_bulk()


main(case)
