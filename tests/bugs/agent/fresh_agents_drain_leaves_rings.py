#!/usr/bin/python3
# Status: fixed
"""docs/operations.md: "`agent drain`: the whole host ... Once the command returns, nothing more is written to those rings."
docs/operations.md: "SIGINT ... send all connections to TCP at once", and "A restarted agent starts afresh if its state folder
has been emptied". Recovery surveys only the VMs on record (src/agent/local/recovery.cpp, act(Recover)), so the channels of
forgotten VMs are neither adopted nor sealed. After SIGTERM they end with restart_seconds, and after a kill never.

`control` keeps the state folder.
"""

import shutil
import signal
import time

from rig.namespaces import CONTROL, main, need


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    client, _ = rig.talk(web, db)
    host.wait_for_rings()
    host.stop(signal.SIGKILL)
    if not CONTROL:
        shutil.rmtree(host.state)
    host.start()
    seen = []
    for step in "tcp --port 7000", "drain", "leave", "SIGINT":
        host.stop(signal.SIGINT) if step == "SIGINT" else host.ask("agent", *step.split())
        before = web.packets()
        time.sleep(1)
        seen.append(web.packets() - before)
        need(client.is_talking(), "the client")
        print(f"after {step}: expected hundreds of packets in 1 s, came {seen[-1]}")
    return min(seen) > 50


main(case)
