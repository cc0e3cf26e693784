#!/usr/bin/python3
# Status: open
# Fault: If a departed VM fills the network queue in front of a host in the moment before it arrives there by another way, the queue counts as a partition, and connections are reset.
# Harm: reset
# Rank: 63
# Tries: 30
"""A host has heard of a VM's departure. The VM then fills the queue in front of that host with 3 s of packets, and at once
arrives there. The host takes those for a neighbour's packets, and resets an idle connection.

`control`: the VM stays where it is.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run, sh

FILL = """u = socket.socket(2, 2); u.setsockopt(1, 32, 8 << 20); u.connect(('10.0.0.1', 9)); u.send(b'.'); time.sleep(0.1)
for n in range(3000): u.send(bytes(1000)), n % 100 or time.sleep(0.001)
"""


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    source = Vm("source", two, "10.0.0.3").add()
    server("serve()"), client("u = socket.socket(2, 2); u.bind(('', 9))\n")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    sh("tc qdisc add dev up1 root tbf rate 8mbit burst 4kb limit 8mb")
    two.nw("vm depart source"), time.sleep(1)
    source(FILL)
    if not CONTROL:
        source.host = one
        source.arrive()
    time.sleep(5)
    got = client("talk('c')")
    print("expected: ok; came:", got)
    return got == "ok"


run(case)
