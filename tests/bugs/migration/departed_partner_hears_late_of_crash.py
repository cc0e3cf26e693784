#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
# Needs: quiet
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
    end = client("outcome('c', 30)")
    print("expected: ECONNRESET within 2 s, with no arrival; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
