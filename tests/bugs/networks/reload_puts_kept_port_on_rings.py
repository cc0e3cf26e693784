#!/usr/bin/python3
# Status: fixed
# Cores: 2
"""Two programs have rings, and keep making connections to a port that is kept on TCP. While the agent reloads, each answer
on that port must still be a packet.
"""

import socket

from rig.commands import nw
from rig.pair import End, connect, run, warm_onto_rings
from scenarios.worker_kills import state_folder


def serve(listener):
    while True:
        with listener.accept()[0] as peer:
            while peer.recv(1):
                peer.send(b"!")


def count_unseen_answers(address, counts):
    def segments():
        return peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 156)[152:]

    while True:
        with socket.create_connection((address, 7001)) as peer:
            for _ in range(50):
                before = segments()
                peer.send(b"?"), peer.recv(1)
                counts[segments() == before] += 1


def main():
    state = state_folder()
    nw("agent", "tcp", "--port", "7001", "--state-dir", state)
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    others = [(End("vm0"), End("vm1")) for _ in range(8)]  # They lengthen the recovery.
    for pair in others:
        connect(*pair)
    server("l = socket.create_server(('', 7001))\nbackground(lambda: serve(l))\n0")
    client(f"counts = [0, 0]\nbackground(lambda: count_unseen_answers({nw('lab', 'addr', 'vm1')!r}, counts))\n0")
    for _ in range(15):
        nw("agent", "reload", "--state-dir", state)
        warm_onto_rings(client, server)
    seen, unseen = client("counts")
    print(f"{seen} answers were packets, and {unseen} were not")
    return unseen > 0 or seen == 0


run(main)
