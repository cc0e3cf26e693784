#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""One program of a running VM is dumped as CRIU does it: its socket is closed without a packet, and a firewall rule drops
the connection's packets until the restore. Its partner migrates meanwhile. The server's agent misses the socket, and no
keepalive is answered, just as after a lost reset behind a firewall. The connection must be kept.

`control`: the partner does not migrate.
"""

from rig.hosts import CONTROL, Host, Vm, need, run

LOCK = "table ip lock { chain in { type filter hook input priority 0; tcp dport 7000 drop; }; }"
TCP_REPAIR = 19


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    server("l = socket.create_server(('', 7000))\n")
    client("S['c'] = socket.create_connection(('10.0.0.2', 7000)); S['c'].send(b'x'); block('c')\n")
    server("c = l.accept()[0]; c.recv(1)\n")
    server.sh(f"nft '{LOCK}'")
    server(f"c.setsockopt(6, {TCP_REPAIR}, 1); c.close()\n")
    need("ESTAB" not in server.sh("ss -tn"), "the socket is still there")
    if not CONTROL:
        one.nw("vm depart client")
        client.move_link(two)
        client.arrive(), one.nw("vm remove client")
    end = client("outcome('c', 6)")
    print("expected: the read still waits; came:", end)
    return end is None


run(case)
