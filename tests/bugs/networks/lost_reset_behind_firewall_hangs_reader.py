#!/usr/bin/python3
# Status: open
# Fault: A reader with no keepalive waits for ever, as on plain TCP, if the network loses the one reset from a peer that has a firewall.
# Harm: delay
# Rank: 22
"""A server resets one connection while its client migrates, and that reset is lost. The server's firewall drops what
belongs to no connection, so no keepalive can draw another. The client's other connections must stay, although the
server has them under other ports and addresses.

`control`: the reset comes after the migration.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run

RULES = """table ip wall { chain in { type filter hook input priority 0;
ct state new tcp flags & syn == 0 drop; ct state invalid drop; };
chain ports { type nat hook prerouting priority -100; tcp dport 80 redirect to 7000; };
chain sources { type nat hook input priority 100; tcp dport 7001 snat to 10.0.0.9; }; }"""
ABORT = """
c = l.accept()[0]; c.setsockopt(1, socket.SO_LINGER, bytes([1, 0, 0, 0, 0, 0, 0, 0])); c.recv(1); c.close()
"""


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    server.sh(f"nft '{RULES}'")
    server.sh("sysctl -w net.netfilter.nf_conntrack_tcp_timeout_close=0")  # as after a blackout of 10 s
    server("serve(); serve(7001); l = socket.create_server(('', 7002))\n")
    for port in 80, 7000, 7001:
        need(client(f"dial({port}, '10.0.0.2', 1, {port})") == "ok", "no connection")
    client("S['c'] = socket.create_connection(('10.0.0.2', 7002)); S['c'].send(b'x'); block('c')\n")
    time.sleep(3)
    one.nw("vm depart client")
    client.plug(False)
    if not CONTROL:
        server(ABORT)
    time.sleep(0.3)
    client.move_link(two)
    client.arrive(), one.nw("vm remove client")
    if CONTROL:
        # The move's one ARP packet may be lost, so this shows the bridges the way for the reset.
        client("socket.create_connection(('10.0.0.2', 7000), 60).close()")
        server(ABORT)
    end = client("outcome('c', 10)")
    time.sleep(1)
    others = [client(f"talk({port})") for port in (80, 7000, 7001)]
    print("expected: ECONNRESET; came:", end)
    need(others == ["ok"] * 3, f"the other connections have been harmed: {others}")
    return end is not None and end[0] == "ECONNRESET"


run(case)
