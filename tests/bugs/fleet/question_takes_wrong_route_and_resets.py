#!/usr/bin/python3
"""A VM has two links, and routes by source address, as a cloud's images do for a second interface. Its first
link leads to a gateway that masquerades. It has an idle connection from its second address. A migration is
begun and called off. The agent's keepalive ignores the source's routes and leaves by the first link, so the
peer sees a stranger, and its answer resets the healthy connection.

`control`: no migration is begun.
"""

import time

from hosts import CONTROL, Host, Vm, need, run, sh


def case():
    one = Host(1, peers=())
    client, server = Vm("client", one, "10.0.0.1"), Vm("server", one, "10.9.0.2")
    gateway = Vm("gateway", one, "10.0.0.254", "10.9.0.254")
    router = Vm("router", one, "10.1.0.254", "10.9.0.253")
    sh(f"ip -n {one.ns} link add second type veth peer name eth1 netns {client.ns}")
    sh(f"ip -n {one.ns} link set second master hub0 up")
    for words in (
        "link set eth1 up",
        "addr add 10.1.0.1/24 dev eth1",
        "route add default via 10.0.0.254",
        "route add default via 10.1.0.254 table 2",
        "rule add from 10.1.0.1 table 2",
    ):
        client.sh(f"ip {words}")
    for each in gateway, router:
        each.sh("sysctl -w net.ipv4.ip_forward=1")
    gateway.sh("ip route add 10.1.0.0/24 via 10.9.0.253")
    gateway.sh("nft 'table ip nat { chain out { type nat hook postrouting priority 100; masquerade; }; }'")
    server.sh("ip route add 10.1.0.0/24 via 10.9.0.253")
    client.add(), server.add()
    server("serve()")
    client("S.update(c=socket.create_connection(('10.9.0.2', 7000), 5, ('10.1.0.1', 0)))")
    need(client("talk('c', 50)") == "ok", "the connection does not work")
    time.sleep(1)
    if not CONTROL:
        one.nw("vm depart client"), one.nw("vm arrive client")
    time.sleep(2)
    said = client("talk('c')")
    print("expected: ok; came:", said)
    return said == "ok"


run(case)
