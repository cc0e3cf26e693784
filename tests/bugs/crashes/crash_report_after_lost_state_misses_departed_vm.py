#!/usr/bin/python3
# Status: open
# Fault: After an agent has lost its state, `vm remove --crashed` gives no error to the partners of a VM that had departed.
# Harm: delay
# Rank: 55
# Why: The fleet's records have no names, so that VM looks like a healthy one in transit.
"""A VM without --pid departs. Its agent restarts with an empty state folder, the VM crashes, and its orchestrator
reports that.

`control` leaves the departure out.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, now, run, sh, told


def case():
    one, two = Host(1), Host(2)
    db, client = Vm("db", one, "192.0.2.10").add(pid=False), Vm("client", two, "192.0.2.11").add()
    db("serve()")
    need(client("dial('c', '192.0.2.10', 5)") == "ok", "an answer")
    client("block('c')")
    if not CONTROL:
        one.nw("vm depart db")
    one.stop(), sh(f"rm -r {one.state}"), one.start()
    time.sleep(2)
    db.crash()
    reported = now()
    one.nw("vm remove db --crashed")
    end = client("outcome('c', 75)")
    print(f"expected: an error within 2 s\ncame:     {told(end, reported)}")
    return bool(end)


run(case)
