#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""A VM crashes, and its host's agent announces that and is stopped before it is asked which connections the VM had. A client
with the default tenant gets no error. An agent of release 0.3.0 does not reply either.

`control`: the agent runs on.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, in_time, need, now, run, told


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(OWN), Vm("server", two, "10.0.0.2").add("--tenant t")
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')"), time.sleep(1)
    one.nw("vm depart client")  # so that it asks only later
    server.crash(), time.sleep(0.5)
    if not CONTROL:
        two.stop()
    one.nw("vm arrive client")
    back = now()
    end = client("outcome('c', 8)")
    print("expected: ECONNRESET within 2 s; came:", told(end, back))
    return in_time(end, back)


run(case)
