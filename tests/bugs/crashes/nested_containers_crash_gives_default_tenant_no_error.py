#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""A VM passes a port on to a container inside it, and crashes. Its host finds no such socket, and denies that the connection
was the VM's. A client with the default tenant gets no error.

`control`: the client has the VM's tenant.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, in_time, need, run, told
from scenarios.ports import nest


def case():
    one, two = Host(1), Host(2)
    client = Vm("client", one, "10.0.0.1").add("--tenant t" if CONTROL else OWN)
    vm = Vm("vm", two, "10.0.0.2").add("--tenant t")
    server = nest(vm)
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')"), time.sleep(1)
    crashed = vm.crash()
    end = client("outcome('c', 8)")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
