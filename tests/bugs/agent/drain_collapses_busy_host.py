#!/usr/bin/python3
# Status: fixed
"""Two programs have 1,200 connections on rings, which is more than are sealed at once. The operator sends them to TCP by each
of four commands. When one returns, no ring may carry a byte. The programs must then offer the agent nothing, since that is
what overloaded a busy host. After the command is undone, all must return to rings.
"""

import json
import resource
import sys
import time

from rig.lab import conclude_in_lab
from rig.pair import End, NotSetUp, nw, obey

COUNT, PORT = 1200, 7000
SEGMENTS = "[each.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[156:].hex() for each in held]"
COMMANDS = [
    ("drain", "undrain"),
    ("tcp --vm vm1", "tcp --vm vm1 --undo"),
    (f"tcp --port {PORT}", f"tcp --port {PORT} --undo"),
    ("budget 0", "budget default"),
]


def count_by_tcp(client, server, rounds):
    """How many connections carry the last of so many requests over TCP."""
    server.tell(f"for each in held * {rounds}: each.send(each.recv(1))\n0")
    ask = "for each in held: each.send(b'x')\nfor each in held: each.recv(1)\n0"
    for _ in range(rounds):
        before = client(SEGMENTS)
        client(ask)
    server.hear()
    return sum(one != other for one, other in zip(before, client(SEGMENTS)))


def reach_rings(client, server):
    deadline = time.monotonic() + 120
    while count_by_tcp(client, server, 8) > COUNT // 10:
        if time.monotonic() > deadline:
            return False
    return True


def main():
    client, server = End("vm0"), End("vm1")
    server(f"l = socket.create_server(('', {PORT}), backlog={COUNT})\n0")
    server.tell(f"held = [l.accept()[0] for _ in range({COUNT})]\n0")
    client(f"held = [socket.create_connection(({nw('lab', 'addr', 'vm1')!r}, {PORT})) for _ in range({COUNT})]\n0")
    server.hear()
    if not reach_rings(client, server):
        raise NotSetUp("the connections did not reach rings")
    is_wrong = False
    for command, undoing in COMMANDS:
        nw("agent", *command.split())
        by_tcp = count_by_tcp(client, server, 1)
        count_by_tcp(client, server, 24)
        offers = json.loads(nw("status", "--json"))["hosts"][0]["offers"]
        nw("agent", *undoing.split())
        has_returned = reach_rings(client, server)
        print(f"{command}: {by_tcp} on TCP, {offers} offers, back on rings: {has_returned}")
        is_wrong |= by_tcp != COUNT or offers != 0 or not has_returned
    return int(is_wrong)


resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
obey() if "role" in sys.argv else conclude_in_lab(main, 1, 2)
