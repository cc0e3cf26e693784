#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""A host dies, and a standby on another host takes its VM's address at once. A client with the default tenant never gets
an error, since only the dead host could say whose its connection was.

`control`: there is no standby.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, in_time, need, run, told


def case():
    one, two, three = Host(1), Host(2), Host(3)
    client, server = Vm("client", one, "10.0.0.1").add(OWN), Vm("server", two, "10.0.0.2").add("--tenant t")
    standby = Vm("standby", three)
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')"), time.sleep(1)
    crashed = two.crash(server)
    if not CONTROL:
        standby.gain("10.0.0.2"), standby.sh(f"ip link set eth0 address {standby.mac}")
        standby.add("--tenant t")
    end = client("outcome('c', 8)")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
