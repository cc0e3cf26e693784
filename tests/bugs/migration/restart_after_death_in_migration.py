#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
# Needs: quiet
"""A VM crashes after `vm depart`, and the orchestrator restarts it within 1.4 s. Its partners then get no
error until the new VM has booted and answers a challenge with a reset. If it has a stateful firewall,
connections that the old VM had opened never get one.

`control`: the VM is not migrating when it crashes. It also needs nft.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, now, run, told


def case():
    one, two, three = Host(1), Host(2), Host(3)
    partner, victim = Vm("partner", one, "10.0.0.1").add(), Vm("victim", two, "10.0.0.2").add()
    victim("serve()"), partner("serve()")
    need(partner("dial('outgoing', '10.0.0.2')") == "ok", "no connection")
    partner("S.update(l=socket.create_server(('', 7001)))")
    victim("S.update(c=socket.create_connection(('10.0.0.1', 7001)))")
    partner("[S.update(incoming=S['l'].accept()[0]), block('incoming'), block('outgoing')]")
    again = Vm("victim", three, mac=victim.mac)  # its next run, which has no network yet
    again("serve()")
    again.sh(
        "nft 'add table ip f; add chain ip f i { type filter hook input priority 0; policy drop; };"
        "add rule ip f i ct state established,related accept; add rule ip f i ct state invalid drop;"
        "add rule ip f i tcp dport 7000 accept; add rule ip f i icmp type echo-request accept'"
    )
    time.sleep(1)
    if not CONTROL:
        two.nw("vm depart victim")
    crashed = victim.crash()
    time.sleep(0.3)
    two.nw("vm remove victim")
    time.sleep(max(0, crashed + 1 - now()))
    again.add("--address 10.0.0.2")  # the orchestrator restarts it, and it takes 4 s to boot
    time.sleep(4)
    again.gain("10.0.0.2")
    ends = {name: partner(f"outcome('{name}', 10)") for name in ("outgoing", "incoming")}
    for name, end in ends.items():
        print(f"{name} connection: expected ECONNRESET within 2 s of the crash; came:", told(end, crashed))
    return all(in_time(end, crashed) for end in ends.values())


run(case)
