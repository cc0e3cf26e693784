#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""docs/migration.md: if nothing restores a checkpoint within its time, the partners get an error.

`control` leaves the reload out.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run, told

LIMIT = 14


def case():
    one, two = Host(1), Host(2)
    db, client = Vm("db", one, "192.0.2.10").add(), Vm("client", two, "192.0.2.11").add()
    db("serve()")
    need(client("dial('c', '192.0.2.10', 5)") == "ok", "an answer")
    client("block('c')")
    one.nw(f"vm depart db --images /run/images --within {LIMIT}")
    dumped = db.crash()  # The end of its process and link stands for the dump.
    time.sleep(LIMIT - 3)
    if not CONTROL:
        one.nw("agent reload")
    end = client("outcome('c', 60)")
    print(f"expected: an error within {LIMIT + 2} s\ncame:     {told(end, dumped)}")
    return bool(end) and end[1] - dumped < LIMIT + 5


run(case)
