#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""Each host forwards a service address to a server VM by DNAT. The VM migrates with an idle connection, and
the service address follows it. The client's next request would be translated by the new host, and go on. But
the agent speaks first, with a keepalive in the server's name that nothing translates, and the client's
answer to that stranger resets the healthy connection.

`control`: the VM moves, and no agent is told.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run, sh

NAT = "table ip nat { chain in { type nat hook prerouting priority -100; ip daddr 10.7.0.7 dnat to 10.1.0.2; }; }"


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "192.0.2.50"), Vm("server", one, "10.1.0.2")
    for host in one, two:
        sh(f"ip -n {host.ns} link add inner address 02:00:00:00:03:01 up type bridge")
        sh(f"ip -n {host.ns} addr add 10.1.0.1/24 dev inner")
        sh(f"ip netns exec {host.ns} sh -c \"sysctl -w net.ipv4.ip_forward=1 && nft '{NAT}'\"")
    sh(f"ip -n {one.ns} link set {client.link} netns 1 && ip link set {client.link} master core0 up")
    sh(f"ip -n {one.ns} link set {server.link} master inner")
    server.sh("ip route add default via 10.1.0.1")
    client.sh("ip route add default via 192.0.2.1")
    server.add()
    server("serve()")
    need(client("dial('c', '10.7.0.7', 50)") == "ok", "the connection does not work")
    time.sleep(1)
    if not CONTROL:
        one.nw("vm depart server")
    sh(f"ip -n {one.ns} link set {server.link} netns {two.ns}")
    sh(f"ip -n {two.ns} link set {server.link} master inner up")
    client.sh("ip route replace default via 192.0.2.2")
    server.host = two
    if not CONTROL:
        server.arrive(), one.nw("vm remove server")
    time.sleep(3)
    said = client("talk('c')")
    print("expected: ok; came:", said)
    return said == "ok"


run(case)
