#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A host crashes. 3 s later a standby VM on another host takes its floating address, clients connect, and
`vm add` reports the changed addresses 0.1 s later. Every idle connection to the living new owner is then
reset. No agent is frozen or restarted.

`control`: only the VM crashes, not its host.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, now, run, told


def case():
    one, two, three = Host(1), Host(2), Host(3)
    client = Vm("client", one, "10.0.0.1").add()
    primary, standby = (
        Vm("primary", two, "10.0.0.2", "10.0.0.100").add(),
        Vm("standby", three, "10.0.0.3").add(),
    )
    primary("serve()"), standby("serve()")
    need(client("dial('old', '10.0.0.100')") == "ok", "no connection")
    client("block('old')")
    time.sleep(1)
    crashed = now()
    primary.crash() if CONTROL else two.crash(primary)
    print("the connection to the old owner got", told(client("outcome('old', 3)"), crashed))
    time.sleep(max(0, crashed + 3 - now()))
    standby.gain("10.0.0.100")
    client.sh("ip neigh flush all")  # as the new owner's gratuitous ARP would
    need(
        client("[dial(k, '10.0.0.100') for k in range(10)]") == ["ok"] * 10, "no connections to the new owner"
    )
    time.sleep(0.1)
    standby.add()
    time.sleep(1)
    got = client("[talk(k) for k in range(10)]")
    print(f"expected: 10 connections to the living new owner work; came: {got}")
    return got == ["ok"] * 10


run(case)
