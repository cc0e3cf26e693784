#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what the agent does for the kernel's connections on such a network, which needs no ring.
"""A client dials, through its host's masquerade, a port that a VM publishes for a container of its own (Docker in a VM).
The query lacks the client's translation, so the gateway's agent finds neither a socket nor a conntrack entry, and says
that the other end is gone. The client's idle connections are reset if its agent is reloaded while that VM is paused.

`control`: the agent is not reloaded.
"""

import signal
import time

from rig.hosts import CONTROL, Host, Vm, need, run, sh

FORWARD = "sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'"


def case():
    one, two = Host(1), Host(2)
    client, gate = Vm("client", one, "172.18.0.2").add(), Vm("gate", two, "10.0.0.2").add()
    client.sh("ip route add default via 172.18.0.1")
    sh(
        f"set -e; ip -n {one.ns} addr add 10.0.0.254/24 dev hub0; ip -n {one.ns} addr add 172.18.0.1/24 dev hub0;"
        f"ip netns exec {one.ns} {FORWARD}; ip netns exec {one.ns} nft "
        "'table ip n { chain out { type nat hook postrouting priority 100; ip saddr 172.18.0.2 masquerade; }; }'"
    )
    box = Vm("box", two, "172.17.0.2")
    sh(f"ip -n {two.ns} link set {box.link} netns {gate.ns} && ip -n {gate.ns} link set {box.link} up")
    gate.sh(f"ip addr add 172.17.0.1/24 dev {box.link}"), gate.sh(FORWARD), box.sh("ip route add default via 172.17.0.1")
    gate.sh("nft 'table ip n { chain in { type nat hook prerouting priority -100; tcp dport 7000 dnat to 172.17.0.2; }; }'")
    box("serve()")
    time.sleep(3)
    need(client("[dial(k, '10.0.0.2') for k in range(5)]") == ["ok"] * 5, "no connections")
    time.sleep(1)
    gate.plug(False)
    if not CONTROL:
        one.agent.send_signal(signal.SIGHUP)
    time.sleep(5)
    gate.plug(True), time.sleep(1.5)
    got = client("[talk(k) for k in range(5)]")
    print("expected: 5 connections work; came:", got)
    return got == ["ok"] * 5


run(case)
