#!/usr/bin/python3
# Status: fixed
"""A parent dials, and its server claims a slot. A forked child, which has rings with that server too, then goes on with the
connection. The server sends an answer and makes no further call. The answer must follow the child to another host.

In `control` the parent goes on itself.
"""

from rig.commands import nw
from rig.pair import CONTROL, End, connect, need_ring_bytes, run, warm_onto_rings


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    client("first = c\n0"), server("first = c\n0")
    connect(client, server, rounds=0)
    server("c.recv(1, socket.MSG_DONTWAIT)")
    if not CONTROL:
        client("early = c\n0"), server("early = c\n0")
        client("closed, sign = os.pipe()\nos.fork() and (c.close(), os.write(sign, b'x'), signal.pause())\nos.read(closed, 1)")
        connect(client, server)
        client("own, c = c, early\n0"), server("own, c = c, early\n0")
    warm_onto_rings(client, server)
    server("c.send(bytes(100))")
    need_ring_bytes(client)
    nw("lab", "migrate", "vm0", "host1")
    came = client("select.select([c], [], [], 10)[0] and c.recv(100, socket.MSG_WAITALL)")
    print("expected: 100\ncame:    ", came)
    return came != 100


run(main)
