#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what the agent does for the kernel's connections on such a network, which needs no ring.
"""A VM's default route leads to a gateway that masquerades. Some sockets go by a second link: for their port,
their type of service, or a mark that the firewall gives to their owners' packets, as it can by cgroup. Others are
spread over both links by their ports. Their server is registered anew, so the agent asks whether it still has these
connections. A keepalive that takes the wrong link draws a reset. Connections that the server has lost must still end.

`control`: the server stays registered.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run, sh

DIAL = """
import os
def steered(k, kind, source, server):
    if kind == 'group': os.setegid(7)
    c = S[k] = socket.socket(socket.AF_INET6 if ':' in server else socket.AF_INET)
    os.setegid(0)
    if kind == 'service': c.setsockopt(*((41, socket.IPV6_TCLASS) if ':' in server else (0, socket.IP_TOS)), 0x10)
    c.bind((source, 0))
    c.connect((server, 7001 if kind == 'port' else 7000))
    said = talk(k)
    block(k)
    return said, c.getsockname()[:2]
"""
# Closed in repair mode, a socket sends nothing. Two addresses can have the same port.
FORGET = """
def forget(ends):
    for c in S.values():
        address, port = c.getpeername()[:2]
        if [address.removeprefix('::ffff:'), port] in ends:
            c.setsockopt(6, 19, 1), __import__('ctypes').CDLL(None).connect(c.fileno(), bytes(16), 16)
"""
NETS = {4: ("10.{}.0.{}", 24), 6: ("fd00:{}::{}", 64)}
RULES = {"port": "ipproto tcp dport 7001", "service": "tos 0x10", "group": "fwmark 7"}
MARK = "table inet steer { chain out { type route hook output priority -150; meta skgid 7 meta mark set 7; }; }"
NAT = "table inet nat { chain out { type nat hook postrouting priority 100; meta l4proto tcp masquerade; }; }"
QUIET = """table inet quiet { chain out { type filter hook output priority 0;
icmp type redirect drop; icmpv6 type nd-redirect drop; }; }"""


def both(net, host):
    return [form.format(net, host) for form, _ in NETS.values()]


def two_links(name, host, number):
    vm = Vm(name, host, *both(2, number))
    sh(f"ip -n {host.ns} link add {name} type veth peer name eth1 netns {vm.ns}")
    sh(f"ip -n {host.ns} link set {name} master hub0 up")
    vm.sh("ip link set eth1 up")
    vm.sh("sysctl -w " + " ".join(f"net.ipv4.conf.{link}.rp_filter=0" for link in ("all", "eth0", "eth1")))
    vm.sh("sysctl -w net.ipv4.conf.all.arp_ignore=1")
    for version, (form, bits) in NETS.items():
        vm.sh(f"ip addr add {form.format(1, number)}/{bits} dev eth1" + " nodad" * (version == 6))
    vm(DIAL)
    return vm


def case():
    one = Host(1, peers=())
    ruled, spread = two_links("ruled", one, 1), two_links("spread", one, 3)
    server = Vm("server", one, *both(9, 2))
    gateway = Vm("gateway", one, *both(2, 254), *both(9, 254))
    router = Vm("router", one, *both(1, 254), *both(9, 253))
    for each in gateway, router:
        each.sh("sysctl -w net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1")
        each.sh(f"nft '{QUIET}'")
    gateway.sh(f"nft '{NAT}'")
    ruled.sh(f"nft '{MARK}'")
    for version, (form, bits) in NETS.items():
        ruled.sh(f"ip -{version} route add default via {form.format(2, 254)}")
        ruled.sh(f"ip -{version} route add default via {form.format(1, 254)} table 2")
        for rule in RULES.values():
            ruled.sh(f"ip -{version} rule add {rule} table 2")
        spread.sh(f"sysctl -w net.ipv{version}.fib_multipath_hash_policy=1")
        spread.sh(f"ip -{version} route add default " + " ".join(f"nexthop via {form.format(n, 254)}" for n in (1, 2)))
        for each in gateway, server:
            each.sh(f"ip route add {form.format(1, 0)}/{bits} via {form.format(9, 253)}")
    time.sleep(2.5)  # a router finds its neighbours only once its link-local address is ready
    server.add()
    server("serve(), serve(7001)"), server(FORGET)
    kinds = [(ruled, 1, kind) for kind in RULES] + [(spread, 3, f"spread{n}") for n in range(6)]
    ends = {}
    for version, (form, _) in NETS.items():
        for vm, number, kind in kinds:
            for fate in ("kept", "lost") if vm is ruled else ("kept",):
                key = f"{fate}-{kind}-v{version}"
                said, ends[vm, key] = vm(f"steered{key, kind, form.format(1, number), form.format(9, 2)}")
                need(said == "ok", f"{key} does not work")
    lost = [each for each in ends if each[1].startswith("lost") and not CONTROL]
    server(f"forget({[ends[each] for each in lost]})")
    ruled.add(), spread.add()
    time.sleep(1)
    if not CONTROL:
        one.nw("vm remove server"), server.add()
    time.sleep(2.5)
    wrong = [key for vm, key in ends if (vm(f"outcome({key!r}, 0)") is not None) != ((vm, key) in lost)]
    print("expected: only the lost connections end; wrong:", wrong)
    return not wrong


run(case)
