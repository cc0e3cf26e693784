#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what the agent does for the kernel's connections on such a network, which needs no ring.
"""A container inside a VM dials a server through that VM's masquerade, and is idle until conntrack forgets the
connection. On plain TCP its next request makes the entry again, with the same port. But the server migrates (with
`reload`: its agent is reloaded). The gateway's agent finds no socket and says that the other end is gone, so the server's
agent sends a keepalive, and the gateway's kernel answers that with a reset.

`control`: no migration and no reload.
"""

import signal
import sys
import time

from rig.hosts import CONTROL, Host, Vm, need, run, sh


def case():
    one, two = Host(1), Host(2)
    server, gate = Vm("server", one, "10.0.0.1").add(), Vm("gate", two, "10.0.0.2").add()
    box = Vm("box", two, "172.17.0.2")
    sh(f"ip -n {two.ns} link set {box.link} netns {gate.ns} && ip -n {gate.ns} link set {box.link} up")
    gate.sh(f"ip addr add 172.17.0.1/24 dev {box.link}"), box.sh("ip route add default via 172.17.0.1")
    gate.sh("nft 'table ip n { chain out { type nat hook postrouting priority 100; oifname eth0 masquerade; }; }'")
    gate.sh("sh -c 'cd /proc/sys/net; echo 1 > ipv4/ip_forward; echo 2 > netfilter/nf_conntrack_tcp_timeout_established'")
    server("serve()")
    time.sleep(3)
    need(box("[dial(k, '10.0.0.1') for k in range(5)]") == ["ok"] * 5, "no connections")
    time.sleep(4)
    if "reload" in sys.argv:
        one.agent.send_signal(signal.SIGHUP)
    elif not CONTROL:
        one.nw("vm depart server"), server.move_link(two), server.arrive(), one.nw("vm remove server")
    time.sleep(5)
    got = box("[talk(k) for k in range(5)]")
    print("expected: 5 connections work; came:", got)
    return got == ["ok"] * 5


run(case)
