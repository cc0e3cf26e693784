#!/usr/bin/python3
# Status: open
# Fault: If an unregistered VM has taken a dead VM's address, a longer `fleet.partition_ms` does not protect idle connections to it. A partition of 1.6 s resets them.
# Harm: reset
# Rank: 60
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""The hosts put up with partitions of 10 s. A VM dies, and one that Nearwire does not know takes its address. The client
dials that one, and is idle for 12 s. Their host is then cut off for 4 s, and the connection must be kept.

`control`: the next owner is registered.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, now, run, sh, told


def case():
    one, two = (Host(n, settings=["fleet.partition_ms=10000"]) for n in (1, 2))
    client, old = Vm("client", one, "10.0.0.1").add(), Vm("old", two, "10.0.0.2").add()
    old("serve()"), client("dial('first', '10.0.0.2')"), client("block('first')")
    time.sleep(1)
    old.crash()
    need(client("outcome('first', 20)"), "the death gave no error")
    time.sleep(2)
    new = Vm("new", two, "10.0.0.2", mac=old.mac)
    CONTROL and new.add()
    new("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection to the next owner")
    client("block('c')")
    need(client("outcome('c', 12)") is None, "it was reset before the cut")
    cut = now()
    sh("ip link set up2 nomaster && sleep 4 && ip link set up2 master core0")
    need(now() - cut < 9, "the cut was too long")
    end = client("outcome('c', 3)")
    print("expected: the call is still blocked; came:", told(end, cut))
    return not end


run(case)
