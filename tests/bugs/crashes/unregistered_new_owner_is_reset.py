#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A VM crashes, and later a machine without Nearwire gets its address. That machine has an ordinary
stateful firewall that drops pings, and keeps an idle connection to a VM. A reload of that VM's agent resets
the healthy connection.

`control`: the VM that crashed had another address. It also needs nft.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run


def case():
    one = Host(1, peers=())
    server, earlier = (
        Vm("server", one, "10.0.0.1").add(),
        Vm("earlier", one, "10.0.0.3" if CONTROL else "10.0.0.2").add(),
    )
    server("serve()")
    earlier.crash()
    time.sleep(3)
    client = Vm("client", one, "10.0.0.2")  # a machine that Nearwire does not know
    client.sh(
        "nft 'add table ip f; add chain ip f i { type filter hook input priority 0; policy drop; }; add rule ip f i ct state established,related accept'"
    )
    need(client("dial('c', '10.0.0.1')") == "ok", "no connection")
    time.sleep(2)
    one.nw("agent reload")
    time.sleep(4)
    got = client("talk('c')")
    print(f"expected: the idle connection works (ok); came: {got}")
    return got == "ok"


run(case)
