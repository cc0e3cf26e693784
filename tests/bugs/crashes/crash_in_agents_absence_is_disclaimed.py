#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""A container crashes while its host's agent is stopped. The next agent announces that before it has restored the
container, and so denies that any connection was its. A client with the default tenant gets no error.

`control`: the client has the container's tenant.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, in_time, need, now, run, told
from scenarios.ports import jobs


def case():
    one, two = Host(1), Host(2)
    jobs(two, 100)
    client = Vm("client", one, "10.0.0.1").add("--tenant t" if CONTROL else OWN)
    server = Vm("web", two, "10.0.0.2").add("--tenant t")
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')"), time.sleep(1)
    two.stop(), server.crash(), time.sleep(0.5), two.start()
    back = now()
    end = client("outcome('c', 8)")
    print("expected: ECONNRESET within 2 s; came:", told(end, back))
    return in_time(end, back)


run(case)
