#!/usr/bin/python3
# Status: open
# Fault: A container with the default tenant gets no error when its peer's whole host dies, if its own host has an address in the peer's subnet and the fleet uses another.
# Harm: delay
# Rank: 40
# Why: A silent host cannot say which connections it had, and such a subnet looks like that of a bridge, where addresses repeat.
"""The fleet has one subnet and the VMs another, in which the client's host has an address too. The server's host dies.

Control: the host has no such address.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, need, run, sh, told, until
from scenarios.reported import records_of


def case():
    near, far = Host(1, start=False), Host(2)
    if not CONTROL:
        sh(f"ip -n {near.ns} address add 10.0.0.254/24 dev hub0")
    near.start()
    server = Vm("server", far, "10.0.0.2").add(f"--tenant host-{'f' * 32}")
    client = Vm("client", near, "10.0.0.1").add(OWN)
    server("serve()")
    need(client("dial('c', '10.0.0.2', 200)") == "ok", "no connection")
    client("block('c')")
    until(lambda: near.status()["fleet"]["reachable_hosts"] == 2 and records_of(near) == records_of(far), 60, "the fleet")
    time.sleep(2)
    crashed = far.crash(server)
    end = client(f"outcome('c', {30 if CONTROL else 5})")
    print("expected: ECONNRESET; came:", told(end, crashed))
    return bool(end) and end[0] == "ECONNRESET"


run(case)
