#!/usr/bin/python3
# Status: fixed
# Runs: 30
"""The supervisor is killed, three times. The totals lack the bytes that were counted since each last copy.

Control: the worker is killed.
"""

import os
import signal
import time

from rig.namespaces import CONTROL, main


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    ask, _ = rig.talk(web, db)
    host.wait_for_rings()
    for _ in range(3):
        worker = host.status()["worker_pid"]
        time.sleep(2.5)
        os.kill(worker, signal.SIGKILL) if CONTROL else (host.agent.kill(), host.start())
    assert ask.is_talking()
    sent = 2 * 2000 * int(ask.lines[-1].split()[1])
    totals = host.status()["totals"]
    counted = totals["shm_bytes"] + totals["tcp_bytes"]
    print(f"expected: about {sent} bytes\ncame:     {counted}")
    return counted > 0.9 * sent


main(case)
