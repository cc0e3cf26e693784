#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""The orchestrator numbers each VM's runs from 1 (`--incarnation 1`), as `vm add --help` allows. A host
crashes, and 0.3 s later a standby on another host takes the dead VM's floating address. Idle partners of
the dead VM never get an error.

`control`: the standby is incarnation 2.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, told


def case():
    one, two, three = Host(1), Host(2), Host(3)
    client = Vm("client", one, "10.0.0.1").add("--incarnation 1")
    primary = Vm("primary", two, "10.0.0.2", "10.0.0.100").add("--incarnation 1")
    number = f"--incarnation {2 if CONTROL else 1}"
    standby = Vm("standby", three, "10.0.0.3").add(number)
    primary("serve()"), standby("serve()")
    need(client("dial('c', '10.0.0.100')") == "ok", "no connection")
    client("block('c')")
    time.sleep(1)
    crashed = two.crash(primary)
    time.sleep(0.3)
    standby.add(f"{number} --address 10.0.0.3 10.0.0.100")
    standby.gain("10.0.0.100")
    client.sh("ip neigh flush all")  # as the new owner's gratuitous ARP would
    end = client("outcome('c', 15)")
    print("expected: ECONNRESET within 2 s of the host's crash; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
