#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what the agent does for the kernel's connections on such a network, which needs no ring.
# Needs: quiet
"""A dumped VM's new namespace is announced long before its socket is restored, and only its stateful firewall keeps it
from resetting the connection. The partner migrates meanwhile, so its agent asks about that socket. The connection must
be kept.

`control`: the partner does not migrate.
"""

from rig.hosts import CONTROL, Host, Vm, need, run
from scenarios.owners import STRAYS


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add(pid=False)
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')")
    restored = Vm("server", one)
    restored.sh(f"nft 'table inet wall {{ chain in {{ type filter hook input priority 0; {STRAYS} }}; }}'")
    two.nw("vm depart server"), server.crash()
    restored.gain("10.0.0.2"), restored.sh("ip link set eth0 address " + server.mac)
    restored.incarnation = server.incarnation
    restored.arrive(), two.nw("vm remove server")
    if not CONTROL:
        one.nw("vm depart client")
        client.move_link(two)
        client.arrive(), one.nw("vm remove client")
    end = client("outcome('c', 6)")
    print("expected: the read still waits; came:", end)
    return end is None


run(case)
