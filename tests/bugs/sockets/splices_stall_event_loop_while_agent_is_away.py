#!/usr/bin/python3
# Status: fixed
"""While the agent is frozen, a server splices from sockets whose last message is in the ring, or sets SO_RCVLOWAT on them.
Each call waited a second for the agent. Together they may now nap little more than one such wait takes, in naps of 5 ms at most.
Every message must come once the agent is back. In `control` the agent runs.
"""

import os
import resource
import socket

from rig.lab import lab
from rig.pair import CONTROL, End, connect, need_ring_bytes, outcome, run

COUNT = 6
MOST_NAPS = 600  # A busy machine only makes them fewer. A second's wait has over 200.


def naps_of_calls(sockets):
    before, pipe = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw, os.pipe()
    for c in sockets[::2]:
        c.setblocking(False)
        if (count := outcome(lambda: os.splice(c.fileno(), pipe[1], 1))) == 1:
            os.read(pipe[0], count)
        c.setblocking(True)
    for c in sockets[1::2]:
        c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 2)
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw - before


def main():
    client, server = End("vm0"), End("vm1")
    client("cs = []\n0"), server("cs = []\n0")
    for _ in range(COUNT):
        connect(client, server)
        client("cs.append(c)"), server("cs.append(c)")
    CONTROL or lab("pause", "host0")
    client("[c.send(b' message') for c in cs]"), need_ring_bytes(server)
    print("the calls napped", napped := server("naps_of_calls(cs)"), "times")
    CONTROL or lab("resume", "host0")
    client("[c.close() for c in cs]")
    return napped > MOST_NAPS or server("[c.makefile().read().strip() for c in cs]") != ["message"] * COUNT


run(main)
