#!/usr/bin/python3
# Status: fixed
# Cores: 2
"""A server has an unread request in its ring, and a backlog that its client does not read. It forks and executes
`true`, which inherits the socket. Meanwhile it asks SIOCOUTQ, as a program does that waits for its bytes to be
acknowledged before it closes. The agent empties the queue to rebuild the socket, and the question has no gate.

In `control` the server reads the request first.
"""

import fcntl
import os
import struct
import termios

from rig.pair import CONTROL, End, connect, need_ring_bytes, run

ROUNDS = 8


def unacknowledged(c):
    return struct.unpack("i", fcntl.ioctl(c, termios.TIOCOUTQ, bytes(4)))[0]


def ask_beside_command(c):
    """Returns the least answer, and the last."""
    c.set_inheritable(True)
    least = unacknowledged(c)
    if (child := os.fork()) == 0:
        os.execv("/bin/true", ["true"])
    while os.waitpid(child, os.WNOHANG)[0] == 0:
        least = min(least, unacknowledged(c))
    return least, unacknowledged(c)


def one_round():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    client("c.send(b'request')")
    need_ring_bytes(server)
    CONTROL and server("c.recv(100)")
    server("fill(c)")
    least, last = server("ask_beside_command(c)")
    server.kill(), client.kill()
    print(f"SIOCOUTQ gave {least} at least, and {last} in the end")
    return least < last


run(lambda: any([one_round() for _ in range(ROUNDS)]))
