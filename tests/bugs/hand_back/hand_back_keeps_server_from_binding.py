#!/usr/bin/python3
# Status: fixed
"""While an accepted socket is handed back, a second SO_REUSEPORT worker of the same server cannot bind.

The agent's keeper of the port was bound to the wildcard address, without SO_REUSEPORT. `control` reads the
bytes before the socket is passed, so there is no hand-back.
"""

import collections
import socket

from rig.pair import CONTROL, End, nw, outcome, run, warm_onto_rings

stop = []


def bind_again_and_again(address):
    results = collections.Counter()
    while not stop:
        with socket.socket() as s:
            s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
            results[outcome(lambda: s.bind((address, 7000))) or "bound"] += 1
    return results


def main():
    server, client, worker = End("vm0"), End("vm1"), End("vm0")
    server("l = socket.socket(); l.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)\n0")
    server("l.bind(('', 7000)); l.listen(); a, b = socket.socketpair()\n0")
    worker("binds = background(lambda: bind_again_and_again(''))\n0")
    for _ in range(10):
        client(f"c = socket.create_connection(({nw('lab', 'addr', 'vm0')!r}, 7000))\n0")
        server("c = l.accept()[0]\n0")
        warm_onto_rings(client, server)
        client("c.send(b'request')")
        CONTROL and server("c.recv(7)")
        server("socket.send_fds(a, [b'.'], [c.fileno()])")
    print("binds:", results := worker("stop.append(1)\nbinds()"))
    return set(results) != {"bound"}


run(main)
