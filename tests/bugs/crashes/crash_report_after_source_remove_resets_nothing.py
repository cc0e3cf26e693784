#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""The orchestrator reports crashes itself. A VM departs, is removed from its host, and dies before `vm arrive`. The crash
is reported to both hosts, and the partner waits for ever.

`control`: the crash is reported before the VM is removed.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, told


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", two, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add(pid=False)
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')"), time.sleep(1)
    one.nw("vm depart server")
    server.move_link(two)
    if not CONTROL:
        one.nw("vm remove server")
    crashed = server.crash()
    two.nw("vm remove server --crashed"), one.nw("vm remove server --crashed")
    end = client("outcome('c', 5)")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
