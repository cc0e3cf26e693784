#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""Servers exit on 2 MB while their readers are off their bridges: one reader is on another host, one on the same, and one
behind a published port. The servers' agent then stops for 2 s. Each reader must get all of it and an end of file.

`control`: the servers' VMs have no --pid.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, run, sh
from scenarios.ports import WHOLE, deliver_after_exit, publish


def case():
    one, two = Host(1), Host(2)
    pairs = {}
    for name, (near, own, address, dialled) in {
        "far": (one, "10.0.0.1", "10.0.0.2", "10.0.0.2"),
        "near": (two, "10.0.1.1", "10.0.1.2", "10.0.1.2"),
        "published": (one, "192.0.2.101", "172.17.0.2", "192.0.2.2"),
    }.items():
        client = Vm(f"{name}-client", near, own).add(OWN * (name == "published"))
        server = Vm(f"{name}-server", two, address).add("--tenant host-other" * (name == "published"), pid=not CONTROL)
        if name == "published":
            publish(two, server)
        deliver_after_exit(client, server, dialled, 0.02)
        sh(f"ip -n {near.ns} link set {client.link} nomaster")
        pairs[name] = client, server
    for _, server in pairs.values():
        server.process.kill()
    time.sleep(1)
    two.stop(), time.sleep(2), two.start(), time.sleep(2)
    for client, _ in pairs.values():
        sh(f"ip -n {client.host.ns} link set {client.link} master hub0")
    ends = {name: (client("outcome('c', 40)") or [None])[0] for name, (client, _) in pairs.items()}
    print(f"expected: {WHOLE}; came: {ends}")
    return set(ends.values()) == {WHOLE}


run(case)
