#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""Two connected VMs of one tenant both migrate by docs/migration.md, with no --tenant. One then crashes. Its partner
must get an error.

`control` gives --tenant at each arrival.
"""
import time

from rig.hosts import CONTROL, Host, Vm, need, run, told

T = "--tenant red"


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(T), Vm("server", one, "10.0.0.2").add(T)
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    time.sleep(2)
    for vm in client, server:
        one.nw(f"vm depart {vm.name}")
        vm.move_link(two)
        vm.arrive(T * CONTROL), one.nw(f"vm remove {vm.name}")
    print(two.nw("vm list"))
    time.sleep(2)
    need(client("talk('c')") == "ok", "the migration has ended the connection")
    client("block('c')")
    crashed = server.crash()
    end = client("outcome('c', 30)")
    print("expected: ECONNRESET; came:", told(end, crashed))
    return "ECONNRESET" in told(end, crashed)


run(case)
