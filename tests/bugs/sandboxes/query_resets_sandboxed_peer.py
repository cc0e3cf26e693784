#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what the agent does for the kernel's connections on such a network, which needs no ring.
"""The server's sockets are not in its registered namespace: tc mirrors that namespace's link to a guest kernel, as
Kata Containers does. Its agent therefore calls every connection gone. When the client's agent is reloaded, all the client's
idle connections are reset if the server is paused. With `loss` it is not paused, but 20% of packets are lost.

`control`: the agent is not reloaded.
"""

import signal
import sys
import time

from rig.hosts import CONTROL, Host, Vm, need, run, sh

LOSS = "table bridge l { chain f { type filter hook forward priority 0; numgen random mod 100 < 20 drop; }; }"


def case():
    one, two = Host(1), Host(2)
    client, pod = Vm("client", one, "10.0.0.1").add(), Vm("pod", two, "10.0.0.2").add()
    guest = Vm("guest", two, mac=pod.mac)
    sh(f"ip -n {two.ns} link set {guest.link} netns {pod.ns} && ip -n {pod.ns} link set {guest.link} up")
    guest.gain("10.0.0.2")
    for source, sink in ("eth0", guest.link), (guest.link, "eth0"):
        pod.sh(f"tc qdisc add dev {source} ingress")
        pod.sh(f"tc filter add dev {source} parent ffff: u32 match u8 0 0 action mirred egress redirect dev {sink}")
    guest("serve()")
    time.sleep(3)
    need(client("[dial(k, '10.0.0.2') for k in range(100)]") == ["ok"] * 100, "no connections")
    time.sleep(1)
    sh(f"ip netns exec {two.ns} nft '{LOSS}'") if "loss" in sys.argv else pod.plug(False)
    if not CONTROL:
        one.agent.send_signal(signal.SIGHUP)
    time.sleep(6)
    sh(f"ip netns exec {two.ns} nft flush ruleset"), pod.plug(True), time.sleep(1.5)
    got = client("[talk(k) for k in range(100)]")
    print("expected: 100 connections work; came:", {each: got.count(each) for each in got})
    return got == ["ok"] * 100


run(case)
