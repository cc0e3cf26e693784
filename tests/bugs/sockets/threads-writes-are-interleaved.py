#!/usr/bin/python3
# Status: fixed
"""Blocking sends of 256 KiB or more from several threads are mixed into each other, although the send
buffer has room for all of them. TCP holds the socket's lock throughout a send that need not wait, so each
message arrives whole. It also happens to a peer on another host, where no ring is ever used.

Control: messages of 200 KiB.
"""

import socket
import threading

from rig.ends import ADDRESS, PORT, meet, outside, run


CONNECTIONS, SO_SNDBUFFORCE = 40, 32


def server(s, trigger):
    size, listener = (300 if trigger else 200) << 10, socket.create_server(("", PORT + 1))
    for host in ("host0", "host1"):
        outside("lab", "migrate", "vm1", host) if host == "host1" else None
        meet()
        for _ in range(CONNECTIONS):
            c, start = listener.accept()[0], threading.Barrier(3)
            c.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 2 << 20)
            threads = [
                threading.Thread(target=lambda m: (start.wait(), c.send(m)), args=(bytes([n]) * size,))
                for n in (1, 2, 3)
            ]
            [thread.start() for thread in threads], [thread.join() for thread in threads]
            c.recv(1), c.close()
    outside("lab", "migrate", "vm1", "host0")


def client(s, trigger):
    size, mixed = (300 if trigger else 200) << 10, [0, 0]
    for place in (0, 1):
        meet()
        for _ in range(CONNECTIONS):
            with socket.create_connection((ADDRESS, PORT + 1)) as c:
                for _ in range(3):
                    message = c.recv(size, socket.MSG_WAITALL)
                    mixed[place] += message.count(message[0]) != size
                c.send(b"x")
    return f"mixed messages of {3 * CONNECTIONS}: {mixed[0]} on one host, {mixed[1]} between hosts"


def is_right(said):
    return said.endswith(": 0 on one host, 0 between hosts")


run(is_right)
