#!/usr/bin/python3
# Status: fixed
"""A client forks with an answer unread, and closes while the agent is frozen. Its child stays on TCP, and reads the answer. The server then
resets the connection, and the child writes and reads.

In `control` the parent has read the answer first.
"""

import json
import os
import select
import socket

from rig.commands import nw
from rig.pair import CONTROL, End, connect, need_ring_bytes, outcome, run


def leave_to_child(c, order, is_unread):
    if os.fork() == 0:
        open(order).read()
        c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 2), c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
        is_unread and c.recv(6)
        c.send(b"x")
        select.select([c], [], [])
        print(json.dumps([outcome(lambda: c.send(b"x")), outcome(lambda: c.recv(1))]), flush=True), os._exit(0)


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    os.mkfifo(order := os.path.abspath("order"))
    nw("lab", "pause", "host0")
    server("c.send(b'answer')")
    need_ring_bytes(client)
    client(f"leave_to_child(c, {order!r}, {not CONTROL})")
    client("c.recv(6)\nc.close()" if CONTROL else "c.close()")
    nw("lab", "resume", "host0")
    open(order, "w").close()
    server("select.select([c], [], [])\nc.close()")
    print("the child's write and read give", came := client.hear())
    return came != ["ECONNRESET", "EOF"]


run(main)
