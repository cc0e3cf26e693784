#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
# Runs: 30
"""A VM fills the queue in front of a host with 3 s of packets, and at once migrates to that host by another way. The
packets that then come out look like a neighbour's, so the host takes the queue for a partition, and resets an idle
connection.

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
    time.sleep(1)
    source(FILL)
    if not CONTROL:
        two.nw("vm depart source")
        source.host = one
        source.arrive()
    time.sleep(5)
    got = client("talk('c')")
    print("expected: ok; came:", got)
    return got == "ok"


run(case)
