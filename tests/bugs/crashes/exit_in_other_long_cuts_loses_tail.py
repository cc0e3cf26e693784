#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""Servers exit on 2 MB just as their readers are taken off their bridges for 3 s: over IPv6, on a host with no fleet, behind
a published port, and with only the FIN left. Each reader must get all of it and an end of file. One more server is killed
and then leaves its own bridge, and its reader must get an error within 2 s.

`control`: those four servers' VMs have no --pid.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, now, run, sh, told
from scenarios.ports import READER, WHOLE, publish


def set_bridge(vm, master):
    sh(f"ip -n {vm.host.ns} link set {vm.link} {master}")


def case():
    one, two, alone = Host(1), Host(2), Host(3, peers=())
    pairs = {}
    for name, (near, own, far, address, dialled) in {
        "ipv6": (one, "fd00::1", two, "fd00::2", "fd00::2"),
        "alone": (alone, "10.0.1.1", alone, "10.0.1.2", "10.0.1.2"),
        "published": (one, "192.0.2.101", two, "172.17.0.2", "192.0.2.2"),
        "fin": (one, "10.0.2.1", two, "10.0.2.2", "10.0.2.2"),
        "unplugged": (one, "10.0.3.1", two, "10.0.3.2", "10.0.3.2"),
    }.items():
        client = Vm(f"{name}-client", near, own).add(OWN * (name == "published"))
        server = Vm(f"{name}-server", far, address)
        server.add("--tenant host-other" * (name == "published"), pid=not CONTROL or name == "unplugged")
        if name == "published":
            publish(far, server)
        server("S.update(l=socket.create_server(('::', 7000), family=socket.AF_INET6, dualstack_ipv6=True))")
        client(READER + f"S['c'] = socket.create_connection(('{dialled}', 7000))")
        server("c = S['l'].accept()[0]; c.setsockopt(1, 32, 4 << 20); c.sendall(bytes(2000000))\n")
        pairs[name] = client, server
    pairs["fin"][0]("background('c', lambda: read('c', 0))")
    time.sleep(0.5)
    for name, (client, server) in pairs.items():
        set_bridge(client, "nomaster")
        if name != "fin":
            client("background('c', lambda: read('c', 0))")
        server.program.kill() if name == "unplugged" else server.program.stdin.close()
        server.program.wait()
        server.process.kill()
    time.sleep(3)
    reader, server = pairs.pop("unplugged")
    set_bridge(server, "nomaster")
    left = now()
    for client, _ in pairs.values():
        set_bridge(client, "master hub0")
    ends = {name: (client("outcome('c', 30)") or [None])[0] for name, (client, _) in pairs.items()}
    error = reader("outcome('c', 5)")
    print(f"expected: {WHOLE}; came: {ends}")
    print("expected: ECONNRESET within 2 s; came:", told(error, left))
    return set(ends.values()) == {WHOLE} and bool(error) and "ECONNRESET" in error[0] and error[1] - left <= 2


run(case)
