#!/usr/bin/python3
# Status: fixed
"""The supervisor is killed a moment after `status`, and the next one shows fewer bytes. To Prometheus that is a counter
which began again, so all that it has counted appears a second time.

Control: the agent is stopped in order.
"""

import time

from rig.namespaces import CONTROL, main


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    client, _ = rig.talk(web, db)
    host.wait_for_rings()
    client.kill()
    before = host.status()["totals"]["shm_bytes"]
    time.sleep(0.5)
    host.stop() if CONTROL else host.agent.kill()
    after = host.start().status()["totals"]["shm_bytes"]
    print(f"expected: at least {before} bytes\ncame:     {after}")
    return after >= before


main(case)
