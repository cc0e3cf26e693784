#!/usr/bin/python3
# Status: fixed
"""A rule drops what a client sends to one port. No request that it writes over a second later may reach the server,
whatever its connection did before, between two VMs or within one.
"""

import time

from rig.commands import nw, run as command
from rig.lab import in_vm
from rig.pair import End, connect, run, warm_onto_rings

RULE = "table inet wall { chain wall { type filter hook input priority 0; tcp dport 7001 drop; }; }"


def requests_that_pass(vm, rounds, pushes):
    """The connection has made so many exchanges before the rule. With None it is on rings, and with -1 not yet accepted."""
    client, server = End(vm), End("vm1")
    connect(client, server, port=7000)
    client("allowed = c\n0"), server("allowed = c\n0")
    if rounds in (-1, 1):
        server("l = socket.create_server(('', 7001))\n0")
        client(f"c = socket.create_connection(({nw('lab', 'addr', 'vm1')!r}, 7001))\n0")
        if rounds == 1:
            client("c.send(b'x')"), server("c = l.accept()[0]\nc.send(c.recv(1))"), client("c.recv(1)")
    else:
        connect(client, server, port=7001, rounds=rounds)
    command(*in_vm("vm1", plain=True), "nft", RULE)
    time.sleep(2)
    if rounds == -1:
        server("c = l.accept()[0]\n0")
    for end in client, server:
        end("c.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)\nblocked, c = c, allowed\n0")
    warm_onto_rings(client, server)
    for _ in range(pushes):
        server("blocked.send(b'!')"), client("blocked.recv(9, socket.MSG_DONTWAIT)")
    passed = 0
    for _ in range(20):
        came = server("blocked.recv(9, socket.MSG_DONTWAIT)")
        passed += came != "EAGAIN"
        client("blocked.send(b'?')")
    print(f"from {vm}, after {rounds} exchanges and {pushes} pushes: {passed} requests passed")
    command(*in_vm("vm1", plain=True), "nft", "flush ruleset")
    client.kill(), server.kill()
    return passed


CASES = [("vm0", 1, 0), ("vm1", 1, 0), ("vm0", 0, 0), ("vm0", -1, 3), ("vm0", None, 0), ("vm0", None, 3)]
run(lambda: any([requests_that_pass(*case) for case in CASES]))
