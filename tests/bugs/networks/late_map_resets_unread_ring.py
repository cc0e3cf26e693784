#!/usr/bin/python3
# Status: open
# Fault: A BPF socket map with a program for sends takes a socket whose ring has unread bytes. If they must then be recalled, the reader gets them and then a reset. Release 0.5.0 kept the connection.
# Harm: reset
# Rank: 78
# Why: The program would get the recalled bytes, and nothing shows beforehand whether it would change them.
"""A writer's ring has unread bytes when a redirecting map takes its socket. The writer then shuts down, and the reader reads late.

`control`: the map has no program.
"""

import sys
from pathlib import Path

import harness
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import need

sys.path.append(str(Path(harness.__file__).parents[1] / "rerouting"))
from foreign_map import ForeignMap  # noqa: E402


def is_reset():
    writer, reader = End("vm0"), End("vm1")
    connect(writer, reader)
    writer.pid, foreign = writer.p.pid, ForeignMap(None if CONTROL else "redirect")
    writer("c.send(b'unread')")
    need_ring_bytes(reader)
    foreign.add(writer)
    writer("outcome(lambda: c.shutdown(socket.SHUT_WR))")
    print("the reader gets", came := [reader("outcome(lambda: c.recv(9).decode())") for _ in range(2)])
    need(came[0] == "unread", "that is a worse bug than this one")
    return came[1] != ""


run(is_reset)
