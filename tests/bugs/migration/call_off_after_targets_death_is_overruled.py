#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
# Needs: quiet
"""A migration fails at its end: the target has had `vm arrive`, and its process dies. The migration is called off, and the
VM runs on at the source. The target announces the death again, so the fleet has a living VM as dead, and its real crash
gives a new connection no error.

`control`: the VM is removed from the target before its process there ends.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, told


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", two, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server("serve()")
    one.nw("vm depart server")
    copy = server.copy_on(two).arrive()
    time.sleep(0.5)
    if CONTROL:
        two.nw("vm remove server")
    copy.crash(), time.sleep(0.5)
    two.nw("vm remove server"), one.nw("vm arrive server")
    time.sleep(1)
    one.nw("agent reload")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')"), time.sleep(1)
    crashed = server.crash()
    end = client("outcome('c', 5)")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
