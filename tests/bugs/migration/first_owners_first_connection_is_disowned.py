#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""A VM takes a connection within 20 ms of being added. Its program is then dumped as CRIU does it, and the partner migrates.
The connection passes for one of the address's earlier owner, of which there was none, and is reset.

`control`: the connection is made a little later.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run

LOCK = "table ip lock { chain in { type filter hook input priority 0; tcp dport 7000 drop; }; }"
TCP_REPAIR = 19


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2")
    client("None"), server("l = socket.create_server(('', 7000))\n")
    server.add()
    time.sleep(0.2 if CONTROL else 0)
    client("S['c'] = socket.create_connection(('10.0.0.2', 7000)); S['c'].send(b'x'); block('c')\n")
    server("c = l.accept()[0]; c.recv(1)\n")
    server.sh(f"nft '{LOCK}'")
    server(f"c.setsockopt(6, {TCP_REPAIR}, 1); c.close()\n")
    need("ESTAB" not in server.sh("ss -tn"), "the socket is still there")
    one.nw("vm depart client")
    client.move_link(two)
    client.arrive(), one.nw("vm remove client")
    end = client("outcome('c', 6)")
    print("expected: the read still waits; came:", end)
    return end is None


run(case)
