#!/usr/bin/python3
# Status: fixed
"""A client resets a connection over IPv4 and one over IPv6 while their server migrates, and both resets are lost. The
client's firewall lets in no new connection, and lets out nothing invalid. Each reader must get its error.

`control`: the resets come after the migration.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run

RULES = """table inet wall { chain in { type filter hook input priority 0; meta l4proto tcp ct state != established drop; };
chain out { type filter hook output priority 0; meta l4proto tcp ct state invalid drop; }; }"""
ABORT = "for c in S.values(): c.setsockopt(1, socket.SO_LINGER, bytes([1, 0, 0, 0, 0, 0, 0, 0])); c.close()\n"


def case():
    one, two = Host(1), Host(2)
    server, client = Vm("server", one, "10.0.0.1", "fd00::1").add(), Vm("client", two, "10.0.0.2", "fd00::2").add()
    client.sh(f"nft '{RULES}'")
    client.sh("sysctl -w net.netfilter.nf_conntrack_tcp_timeout_close=0")  # as after a blackout of 10 s
    server("l = socket.create_server(('::', 7000), family=socket.AF_INET6, dualstack_ipv6=True)\n")
    for address in server.addresses:
        client(f"S['{address}'] = socket.create_connection(('{address}', 7000))\n")
        server(f"S['{address}'] = l.accept()[0]; block('{address}')\n")
    one.nw("vm depart server")
    server.plug(False)
    if not CONTROL:
        client(ABORT)
        time.sleep(0.3)
        need(server("ENDS") == {}, "a reset has arrived")
    server.move_link(two)
    server.arrive(), one.nw("vm remove server")
    if CONTROL:
        client(ABORT)
    ends = [server(f"outcome('{address}', 20)") for address in server.addresses]
    print("expected: ECONNRESET twice; came:", ends)
    return all(end and end[0] == "ECONNRESET" for end in ends)


run(case)
