#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what the agent does for the kernel's connections on such a network, which needs no ring.
# Needs: quiet
"""Two containers have their hosts' default tenants. One dials the other by a published port. The server crashes while
its host lives, and the client gets no error.

`control`: the whole host crashes too.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, in_time, need, run, told
from scenarios.ports import publish


def case():
    one, two = Host(1), Host(2)
    client = Vm("client", one, "192.0.2.101").add(OWN)
    server = Vm("server", two, "172.17.0.2").add("--tenant host-other")
    publish(two, server)
    server("serve()")
    need(client("dial('c', '192.0.2.2')") == "ok", "no connection")
    client("block('c')")
    time.sleep(3)
    if CONTROL:
        two.crash()
    crashed = server.crash()
    end = client("outcome('c', 10)")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
