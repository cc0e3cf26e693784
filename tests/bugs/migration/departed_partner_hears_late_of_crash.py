#!/usr/bin/python3
# Status: open
# Fault: A migrating VM with the default tenant, or with its link down, does not learn of its peer's crash until `vm arrive`.
# Harm: delay
# Rank: 16
"""A container with the default tenant has departed, and still runs. Its peer crashes, and the error waits for `vm arrive`.

`control`: it has not departed.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, in_time, need, run, told


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(OWN), Vm("server", two, "10.0.0.2").add("--tenant t")
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')"), time.sleep(1)
    if not CONTROL:
        one.nw("vm depart client")
    crashed = server.crash()
    time.sleep(2.5)
    one.nw("vm arrive client")
    end = client("outcome('c', 10)")
    need(end is not None, "no error came at all")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
