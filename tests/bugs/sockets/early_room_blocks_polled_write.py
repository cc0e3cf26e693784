#!/usr/bin/python3
# Status: fixed
"""A client on a blocking socket writes 256 KiB whenever `poll` calls it writable, and otherwise reads. Its server answers
each byte with eight, by blocking writes. TCP calls the socket writable only with a third of its buffer free, so no write waits.
Here it counts as writable with 64 KiB free. The write then waits for the server, which waits for the client to read.

`control` has a client that takes no time over an answer. `plain` is on plain TCP.
"""

import select
import time

from rig.pair import CONTROL, End, connect, run

REQUEST, BULK = 256 << 10, 900_000


def serve(c):
    while data := c.recv(16384):
        c.sendall(data * 8)


def converse(c, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if select.select([c], [c], [])[1]:
            c.sendall(bytes(REQUEST))
        else:
            c.recv(65536), time.sleep(0 if CONTROL else 0.02)
    return "done"


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    for _ in range(40):
        server.tell(f"len(c.recv({BULK}, socket.MSG_WAITALL))")
        client(f"c.sendall(bytes({BULK}))\n0"), server.hear()
    server("background(lambda: serve(c))\n0")
    said = client("background(lambda: converse(c, 5))(10)")
    print("the client:", said, "with a send buffer of", client("c.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF)"))
    return said != "done"


run(main)
