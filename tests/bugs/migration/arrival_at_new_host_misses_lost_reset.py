#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""A peer's reset is lost in a migration's blackout. The VM arrives at a host whose agent has yet to hear from the fleet,
as after a boot. Its read blocks for ever, even when the agent has caught up.

`control`: that agent knows the fleet before the arrival.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run, sh, until
from scenarios.reported import records_of

CUT = "table ip cut { chain in { type filter hook input priority 0; udp dport 7946 drop; }; }"


def case():
    one, two = Host(1), Host(2, start=False)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server("S.update(l=socket.create_server(('', 7000)))")
    need(client("dial('c', '10.0.0.2', 0)") == "ok", "no connection")
    server("S.update(c=S['l'].accept()[0])")
    client("block('c')")
    CONTROL or sh(f"ip netns exec {two.ns} nft '{CUT}'")
    two.start()
    until(lambda: not CONTROL or records_of(two) == records_of(one), 60, "the fleet's records")
    one.nw("vm depart client")
    sh(f"ip -n {one.ns} link set {client.link} nomaster")
    server("S['c'].setsockopt(1, socket.SO_LINGER, bytes([1] + 7 * [0])) or S['c'].close()")
    time.sleep(0.5)
    client.move_link(two), client.arrive(), one.nw("vm remove client")
    client("outcome('c', 2)")
    sh(f"ip netns exec {two.ns} nft flush ruleset")
    end = client("outcome('c', 30)")
    print("expected: ECONNRESET\ncame:    ", end)
    return bool(end) and end[0] == "ECONNRESET"


run(case)
