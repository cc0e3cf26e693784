#!/usr/bin/python3
# Status: open
# Fault: A BPF socket map takes a socket that is already on rings. If it sends bytes by that socket, the connection is reset, and a busy reader can first get ring bytes that have overtaken them.
# Harm: bytes
# Rank: 78
# Tries: 30
# Why: The kernel tells nobody that a socket has entered a map, so only a system call before each write would show it.
"""Another process puts the sockets in the map. In the control it does so before their first byte."""

import sys
from pathlib import Path

import harness
from rig.pair import CONTROL, End, connect, run

sys.path.append(str(Path(harness.__file__).parents[1] / "rerouting"))
from foreign_map import ForeignMap  # noqa: E402

OUTLET = bytes(8)


def connection(on_rings):
    ends = End("vm0"), End("vm1")
    for end in ends:
        end.pid = end.p.pid
    connect(*ends, rounds=None if on_rings and not CONTROL else 0)
    return ends


def heard_by(end):
    return end("time.sleep(.5)\nc.recv(9).decode() if select.select([c], [], [], 2)[0] else ''")


def is_overtaken():
    """The writer may happen to look for a map at this very write."""
    (inlet, _), (outlet, reader), foreign = connection(False), connection(True), ForeignMap("forward")
    foreign.add(inlet), foreign.add(outlet, OUTLET)
    inlet("c.send(b'a')"), outlet("c.send(b'b')")
    print("sent 'a' by the map and then 'b', and there came", repr(heard := heard_by(reader)))
    return heard != "ab"


run(is_overtaken)
