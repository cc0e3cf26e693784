#!/usr/bin/python3
"""A VM dies, and its host never says so. A VM whose firewall drops stray packets takes the address on another host.
The old VM's partner gets no error.

`control`: the new VM has no firewall.
"""

import time

from hosts import CONTROL, Host, Vm, in_time, need, run, told

WALL = "table inet wall { chain in { type filter hook input priority 0; tcp flags & syn == 0 ct state != established drop; }; }"


def case():
    one, two = Host(1), Host(2)
    client, old = Vm("client", one, "10.0.0.1").add(), Vm("old", two, "10.0.0.2").add(pid=False)
    new = Vm("new", one, mac=old.mac)
    if not CONTROL:
        new.sh(f"nft '{WALL}'")
    old("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')")
    time.sleep(1)
    crashed = old.crash()
    new.gain("10.0.0.2")
    new.sh("ip link set eth0 address " + new.mac)
    new.add()
    end = client("outcome('c', 5)")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
