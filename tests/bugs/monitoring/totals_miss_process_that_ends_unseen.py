#!/usr/bin/python3
# Status: open
# Fault: The byte totals miss a program that ends while no agent runs.
# Harm: operations
# Rank: 12
"""Two programs talk over rings while their agent is away, and end before it is back. Their bytes are in no total.

Control: they end once it is back.
"""

import time

from rig.namespaces import CONTROL, main


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    programs = rig.talk(web, db)
    host.wait_for_rings()
    host.agent.kill()
    time.sleep(2)
    assert programs[0].is_talking()
    sent = 2 * 2000 * int(programs[0].lines[-1].split()[1])
    for program in programs * (not CONTROL):
        program.kill()
    totals = host.start().status()["totals"]
    counted = totals["shm_bytes"] + totals["tcp_bytes"]
    print(f"expected: about {sent} bytes\ncame:     {counted}")
    return counted > 0.9 * sent


main(case)
