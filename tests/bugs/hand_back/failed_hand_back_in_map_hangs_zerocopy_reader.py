#!/usr/bin/python3
# Status: fixed
"""A server with SO_ZEROCOPY has unread ring bytes. A hook of its lab's cgroup puts new connections
in a socket map, which on a kernel that refuses BPF iterators resets the connection at a hand-back (docs/guarantees.md).
Its next blocking read must give ECONNRESET, and never returns.

`control` leaves the option out.
"""

from types import SimpleNamespace

from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from scenarios.mapped_refill import ForeignMap


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    client("c.send(b'request')"), need_ring_bytes(server)
    foreign = ForeignMap()
    foreign.hook(SimpleNamespace(pid=server.p.pid, vm="vm0"))
    CONTROL or server("c.setsockopt(1, 60, 1)")
    print("the option gave", server("c.setsockopt(1, socket.SO_RCVLOWAT, 2)"))
    print("the read gave", came := server("background(lambda: c.recv(99))(15)"))
    return came not in (7, "ECONNRESET")


run(main)
