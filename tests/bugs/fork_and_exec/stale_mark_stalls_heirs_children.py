#!/usr/bin/python3
# Status: fixed
"""A server becomes a daemon with a request unread, which the daemon then reads. Its children each write a byte while it sleeps
in `poll`, before and after the client shuts down its side. None may nap in that write, or interrupt the daemon.

In `control` the server reads the request before it forks.
"""

import ctypes
import os
import resource
import select
import struct

from rig.pair import CONTROL, End, connect, need_ring_bytes, run

MOST_NAPS = 15  # Half a second's wait has over 100.


def write_by_child(c):
    """Returns what the parent's `poll` gave, and how often the child napped."""
    source, sink = os.pipe()
    if os.fork() == 0:
        before = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
        c.send(b"x")
        os.write(sink, b"%d" % (resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw - before)), os._exit(0)
    entry = ctypes.create_string_buffer(struct.pack("ihh", source, select.POLLIN, 0))
    return ctypes.CDLL(None).poll(entry, 1, -1), int(os.read(source, 9))


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    client("c.send(b'request')"), need_ring_bytes(server)
    CONTROL and server("c.recv(7)")
    server("os.fork() and os._exit(0)\n0"), server.p.wait()
    server("c.send(b'x')" if CONTROL else "c.recv(7)")
    came = [server("write_by_child(c)")]
    client("c.shutdown(socket.SHUT_WR)"), server("c.recv(1)")
    came += [server("write_by_child(c)") for _ in range(2)]
    print("the daemon's polls and the children's naps:", came)
    return any(polled != 1 or naps > MOST_NAPS for polled, naps in came[CONTROL:])


run(main)
