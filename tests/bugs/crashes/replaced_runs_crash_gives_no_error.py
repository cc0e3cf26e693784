#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""Two VMs hang. A new run takes each one's name, in another namespace and with another address, and only then is the old
run killed. Its partners, on its own host and on another, get no error. For the second VM the agent reloads in between.

`control`: the old runs are killed before the new ones are added.
"""

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, told


def case():
    one, two = Host(1), Host(2)
    clients = [Vm("near", one, "10.0.0.1").add(), Vm("far", two, "10.0.0.2").add()]
    is_right = True
    for number, name in (3, "db"), (5, "cache"):
        old = Vm(name, one, f"10.0.0.{number}").add()
        old("serve()")
        for client in clients:
            need(client(f"dial('{name}', '10.0.0.{number}')") == "ok", "no connection")
        new = Vm(name, one, f"10.0.0.{number + 1}")
        if not CONTROL:
            new.add()
        if name == "cache":
            one.nw("agent reload")
        for client in clients:
            need(client(f"talk('{name}')") == "ok", "the old run lost its connection while it lived")
            client(f"block('{name}')")
        crashed = old.crash()
        for client in clients:
            end = client(f"outcome('{name}', 5)")
            print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
            is_right &= in_time(end, crashed)
    return is_right


run(case)
