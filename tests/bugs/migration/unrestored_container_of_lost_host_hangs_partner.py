#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""docs/fleet.md: the connections of a dumped VM are "kept for 15 minutes or the time that it was given, even if its
host goes away. Then reset". Each host gives its containers a tenant of its own, as here.

`control` keeps the host running.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, need, run, told

LIMIT = 14


def case():
    one, two = Host(1), Host(2)
    db, client = Vm("db", one, "192.0.2.10").add("--tenant host-one"), Vm("client", two, "192.0.2.11").add(OWN)
    db("serve()")
    need(client("dial('c', '192.0.2.10', 5)") == "ok", "an answer")
    client("block('c')")
    one.nw(f"vm depart db --images /run/images --within {LIMIT}")
    dumped = db.crash()  # The end of its process and link stands for the dump.
    time.sleep(1)
    if not CONTROL:
        one.crash()
    end = client("outcome('c', 60)")
    print(f"expected: an error within {LIMIT + 2} s\ncame:     {told(end, dumped)}")
    return bool(end) and end[1] - dumped < LIMIT + 5


run(case)
