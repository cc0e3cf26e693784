#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what the agent does for the kernel's connections on such a network, which needs no ring.
# Needs: quiet
"""As firewall_before_restore_keeps_connection, but the new namespace has had one unrelated connection reset, over
loopback. The connection must be kept.

`control`: there is no earlier reset.
"""

from rig.hosts import CONTROL, Host, Vm, need, run, now, told
from scenarios.owners import STRAYS


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add(pid=False)
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')")
    restored = Vm("server", one)
    if not CONTROL:
        restored("l = socket.create_server(('127.0.0.1', 0)); c = socket.create_connection(l.getsockname()); l.close(); c.close()\n")
    restored.sh(f"nft 'table inet wall {{ chain in {{ type filter hook input priority 0; {STRAYS} }}; }}'")
    two.nw("vm depart server"), server.crash()
    restored.gain("10.0.0.2"), restored.sh("ip link set eth0 address " + server.mac)
    restored.incarnation = server.incarnation
    restored.arrive(), two.nw("vm remove server")
    one.nw("vm depart client")
    client.move_link(two)
    client.arrive(), one.nw("vm remove client")
    began = now()
    end = client("outcome('c', 7)")
    print("expected: the read still waits; came:", told(end, began))
    return end is None


run(case)
