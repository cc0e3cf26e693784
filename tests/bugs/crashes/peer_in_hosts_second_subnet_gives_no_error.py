#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""The fleet has one subnet and the VMs another, in which the client's host has an address too. The server crashes.

Control: the host has no such address.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, need, run, sh, told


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
    time.sleep(2)
    crashed = server.crash()
    end = client("outcome('c', 10)")
    print("expected: ECONNRESET; came:", told(end, crashed))
    return bool(end) and end[0] == "ECONNRESET"


run(case)
