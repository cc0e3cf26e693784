#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""A container behind a published port crashes while others of its host stop, 80 ms apart. The error of a client with the
default tenant waits until they have all stopped.

`control`: they do not stop.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, in_time, need, run, told
from scenarios.ports import jobs, publish


def case():
    one, two = Host(1), Host(2)
    client = Vm("client", one, "192.0.2.101").add(OWN)
    server = Vm("server", two, "172.17.0.2").add("--tenant host-other")
    publish(two, server)
    others = jobs(two, 50)
    server("serve()")
    need(client("dial('c', '192.0.2.2')") == "ok", "no connection")
    client("block('c')"), time.sleep(1)
    crashed = server.crash()
    for job in [] if CONTROL else others:
        job.terminate(), job.wait(), time.sleep(0.08)
    end = client("outcome('c', 8)")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
