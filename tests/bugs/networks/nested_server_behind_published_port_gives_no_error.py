#!/usr/bin/python3
# Status: open
# Needs: quiet
# Fault: Clients get no error when a nested server behind a published port crashes, if its host cannot name their connections.
# Harm: delay
# Rank: 39
"""A host publishes a VM's port, and the VM passes it on to a container inside it. The VM crashes, and its host finds no such
socket. A client with the default tenant gets no error.

`control`: the server runs in the VM itself.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, in_time, need, run, told
from scenarios.ports import nest, publish


def case():
    one, two = Host(1), Host(2)
    client, vm = Vm("client", one, "192.0.2.101").add(OWN), Vm("vm", two, "172.17.0.2").add("--tenant host-other")
    publish(two, vm)
    (vm if CONTROL else nest(vm))("serve()")
    need(client("dial('c', '192.0.2.2')") == "ok", "no connection")
    client("block('c')"), time.sleep(1)
    crashed = vm.crash()
    end = client("outcome('c', 4)")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
