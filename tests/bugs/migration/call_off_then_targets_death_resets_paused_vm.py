#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""The target has had `vm arrive`. The migration is called off, and the target's copy is killed at once. The VM is still
paused at its source, and a client on a third host is reset.

`control`: the VM is removed from the target before the kill.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run


def case():
    one, two, three = Host(1), Host(2), Host(3)
    client, server = Vm("client", three, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')"), time.sleep(1)
    copy = server.copy_on(two)
    one.nw("vm depart server"), server.plug(False), copy.arrive(), time.sleep(0.3)
    one.nw("vm arrive server")
    if CONTROL:
        two.nw("vm remove server")
    copy.crash()
    end = client("outcome('c', 2)")
    print("expected: the read still waits; came:", end)
    return end is None


run(case)
