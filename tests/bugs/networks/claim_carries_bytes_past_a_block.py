#!/usr/bin/python3
# Status: fixed
"""A rule has dropped all of a server's packets for a while. None of its bytes may then reach its client.

One connection was on rings before the rule, and has lost them. Another was dialled before it, and has never been used.
A third, to another port, keeps a channel between the two processes, in which those could claim slots.
"""

import json

from rig.commands import nw, run as command, until
from rig.lab import in_vm
from rig.pair import End, connect, run, warm_onto_rings

RULE = "table inet wall { chain wall { type filter hook input priority 0; tcp sport { 7001, 7002 } drop; }; }"


def is_blocked():
    return any(each["reason_code"] == "blocked" for each in json.loads(nw("ss", "--json", "vm0")))


def answer_passes(client, server, name):
    """The request comes in pieces, each of which gives both ends a reason to claim."""
    for _ in range(4):
        client(f"{name}.send(b'?')")
        server(f"{name}.recv(9, socket.MSG_DONTWAIT)")
    client(f"{name}.recv(9, socket.MSG_DONTWAIT)")
    server(f"{name}.send(b'!')")
    came = client(f"{name}.recv(9, socket.MSG_DONTWAIT)")
    print("the", name, "connection's client reads", came)
    return came != "EAGAIN"


def main():
    client, server = End("vm0"), End("vm1")
    for name, port, rounds in ("used", 7001, None), ("allowed", 7003, None), ("unused", 7002, 0):
        connect(client, server, port=port, rounds=rounds)
        for end in client, server:
            end(f"{name} = c\nc.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)")
    command(*in_vm("vm0", plain=True), "nft", RULE)
    until(is_blocked, 20, "the block")
    client("c = allowed\n0"), server("c = allowed\n0")
    warm_onto_rings(client, server)
    server("outcome(lambda: unused.recv(1, socket.MSG_DONTWAIT))")
    return any([answer_passes(client, server, name) for name in ("used", "unused")])


run(main, options=("--set", "probe_seconds=2"))  # An idle connection loses its slot only to a periodic probe.
