#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""`db` ends on one host, and is started on another with the same address. journal/containers.md: a container with the
default tenant "gets an error when its peer on another host of the fleet dies, 1.2 s later". Each host gives its
containers a tenant of its own, as here.

`control` leaves the first `db` out. `stopped` removes it with no crash.
"""

import sys
import time

from rig.hosts import CONTROL, OWN, Host, Vm, need, run, told


def case():
    one, two = Host(1), Host(2)
    client = Vm("client", one, "192.0.2.11").add(OWN)
    if not CONTROL:
        first = Vm("db", one, "192.0.2.10").add(OWN)
        if "stopped" in sys.argv:
            one.nw("vm remove db")
        first.crash()
        time.sleep(5)
    db = Vm("db", two, "192.0.2.10").add("--tenant host-two")
    db("serve()")
    time.sleep(1)
    need(client("dial('c', '192.0.2.10', 5)") == "ok", "an answer")
    client("block('c')")
    time.sleep(2)
    crashed = db.crash()
    end = client("outcome('c', 30)")
    print(f"expected: an error after 1.2 s\ncame:     {told(end, crashed)}")
    return bool(end)


run(case)
