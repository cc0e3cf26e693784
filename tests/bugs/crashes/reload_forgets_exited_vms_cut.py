#!/usr/bin/python3
# Status: open
# Fault: A VM has ended after its programs' success, and is cut off. If its agent is then reloaded, neither a deleted link nor `vm remove --crashed` gives its readers an error.
# Harm: delay
# Rank: 50
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A server writes 2 MB, closes and exits with 0, and its VM is cut off. The agent is reloaded. The VM's link is then
deleted, or it is reported as crashed, and either must reset its readers on both hosts. `control` has no reload.
"""

import time

from rig.hosts import CONTROL, Host, Vm, now, run, sh, told
from scenarios.ports import READER


def readers_are_told(host, clients, name, address):
    server = Vm(name, host, address)
    server.process = server.program
    server.add()
    server("S.update(l=socket.create_server(('', 7000)))")
    for client in clients:
        client(f"S[{name!r}] = socket.create_connection(('{address}', 7000))\n")
        server("c = S['l'].accept()[0]; c.setsockopt(1, 32, 4 << 20); c.sendall(bytes(2000000)); c.close()\n")
    time.sleep(0.5)
    server.program.stdin.close(), server.program.wait()
    time.sleep(1)
    sh(f"ip -n {host.ns} link set {server.link} nomaster")
    for client in clients:
        client(f"background({name!r}, lambda: read({name!r}, 0))")
    time.sleep(2.5)
    CONTROL or host.nw("agent reload")
    time.sleep(1)
    sh(f"ip -n {host.ns} link del {server.link}") if name == "deleted" else host.nw(f"vm remove {name} --crashed")
    ended = now()
    ends = [client(f"outcome({name!r}, 8)") for client in clients]
    print(f"{name}:", [told(end, ended) for end in ends])
    return all(ends)


def case():
    hosts = Host(1), Host(2)
    clients = [Vm(f"client{host.number}", host, f"10.0.0.{host.number}").add() for host in hosts]
    for client in clients:
        client(READER + "0\n")
    ways = {"deleted": "10.0.0.3", "reported": "10.0.0.4"}
    return all([readers_are_told(hosts[0], clients, *way) for way in ways.items()])


run(case)
