#!/usr/bin/python3
# Status: open
# Fault: A firewall that the agent cannot see forgets a connection on rings if its idle timeout is under about 35 s.
# Harm: reset
# Rank: 40
"""Two VMs of one host talk through a firewall that no agent can see, and that forgets a connection after 3 s of silence.
They are on rings for longer than that, and their connection is reset when it goes back to the network.

`control`: `probe_seconds` is 1.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run

WALL = """table ip wall { chain through { type filter hook forward priority 0; ct state established accept;
tcp flags syn accept; meta l4proto tcp reject with tcp reset; }; }"""


def case():
    one = Host(1, peers=(), settings=["probe_seconds=1"] * CONTROL)
    client, server = Vm("client", one, "10.1.0.1").add(), Vm("server", one, "10.2.0.1").add()
    firewall = Vm("firewall", one, "10.1.0.254", "10.2.0.254")
    firewall.sh(f"nft '{WALL}'")
    firewall.sh(
        "sysctl -w net.ipv4.ip_forward=1 net.ipv4.conf.all.send_redirects=0 net.ipv4.conf.eth0.send_redirects=0"
        " net.netfilter.nf_conntrack_tcp_loose=0 net.netfilter.nf_conntrack_tcp_timeout_established=3"
    )
    client.sh("ip route add default via 10.1.0.254"), server.sh("ip route add default via 10.2.0.254")
    server("serve()")
    need(client("dial('c', '10.2.0.1')") == "ok", "no connection")
    for _ in range(50):
        need(client("talk('c', 50)") == "ok", "the connection does not work")
        if on_rings := " shm " in one.nw("ss client"):
            break
        time.sleep(0.1)
    need(on_rings, "the connection is not on rings")
    for _ in range(40):
        client("talk('c')"), time.sleep(0.2)
    one.nw("vm depart client")
    said = client("talk('c')")
    print("expected: ok; came:", said)
    return said == "ok"


run(case)
