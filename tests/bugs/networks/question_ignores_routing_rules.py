#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what the agent does for the kernel's connections on such a network, which needs no ring.
"""A VM's default route leads to a gateway that masquerades, and its rules send four kinds of socket by a second
link. Their server is registered anew, so the agent asks whether it still has these connections. A keepalive
that takes the default route draws a reset.

`control`: the server stays registered.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run, sh

DIAL = """
import os
def steered(k, rule, source, server):
    c = S[k] = socket.socket(socket.AF_INET6 if ':' in server else socket.AF_INET)
    if rule == 'mark': c.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 7)
    if rule == 'device': c.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b'eth1')
    if rule == 'user': os.fchown(c.fileno(), 7, 7)
    c.bind((source, 0))
    c.connect((server, 7000))
    return [talk(k), c.getsockname()[1]]
"""
NETS = {4: ("10.{}.0.{}", 24), 6: ("fd00:{}::{}", 64)}
RULES = {"source": "from {}", "mark": "fwmark 7", "device": "oif eth1", "user": "uidrange 7-7"}
# The agent's keepalives have a window of 1.
WATCH = """table inet watch { set asked { type inet_service; flags dynamic; };
chain through { type filter hook forward priority 0; tcp window 1 add @asked { tcp sport }; }; }"""


def both(net, host):
    return [form.format(net, host) for form, _ in NETS.values()]


def case():
    one = Host(1, peers=())
    client, server = Vm("client", one, *both(2, 1)), Vm("server", one, *both(9, 2))
    gateway = Vm("gateway", one, *both(2, 254), *both(9, 254))
    router = Vm("router", one, *both(1, 254), *both(9, 253))
    sh(f"ip -n {one.ns} link add second type veth peer name eth1 netns {client.ns}")
    sh(f"ip -n {one.ns} link set second master hub0 up")
    client.sh("ip link set eth1 up")
    client.sh("sysctl -w net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.eth1.rp_filter=0")
    client.sh("sysctl -w net.ipv4.conf.all.arp_ignore=1 net.ipv4.conf.eth0.rp_filter=0")
    for each in gateway, router:
        each.sh("sysctl -w net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1")
        each.sh("nft 'table inet quiet { chain out { type filter hook output priority 0; "
                "icmp type redirect drop; icmpv6 type nd-redirect drop; }; }'")
    gateway.sh("nft 'table inet nat { chain out { type nat hook postrouting priority 100; meta l4proto tcp masquerade; }; }'")
    router.sh(f"nft '{WATCH}'")
    for version, (form, bits) in NETS.items():
        for host in 1, 2:
            client.sh(f"ip addr add {form.format(1, host)}/{bits} dev eth1" + " nodad" * (version == 6))
        client.sh(f"ip -{version} route add default via {form.format(2, 254)}")
        client.sh(f"ip -{version} route add default via {form.format(1, 254)} table 2")
        for rule in RULES.values():
            client.sh(f"ip -{version} rule add {rule.format(form.format(1, 2))} table 2")
        for each in gateway, server:
            each.sh(f"ip route add {form.format(1, 0)}/{bits} via {form.format(9, 253)}")
    time.sleep(2.5)  # a router finds its neighbours only once its link-local address is ready
    server.add()
    server("serve()")
    client(DIAL)
    ports = {}
    for version, (form, _) in NETS.items():
        for rule in RULES:
            key, source = f"{rule}{version}", form.format(1, 2 if rule == "source" else 1)
            said, ports[key] = client(f"steered{key, rule, source, form.format(9, 2)}")
            need(said == "ok", f"{key} does not work")
    client.add()
    time.sleep(1)
    if not CONTROL:
        one.nw("vm remove server"), server.add()
    time.sleep(2)
    asked = router.sh("nft list set inet watch asked")
    unasked = [key for key, port in ports.items() if not CONTROL and str(port) not in asked]
    broken = [key for key in ports if client(f"talk({key!r})") != "ok"]
    print("expected: all asked by their own route, and none broken; not asked:", unasked, "broken:", broken)
    return not unasked and not broken


run(case)
