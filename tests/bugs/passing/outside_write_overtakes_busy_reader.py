#!/usr/bin/python3
# Status: open
# Fault: On a host without the backstop, an outside program that takes a socket with `pidfd_getfd` can write round its ring. A reader that has read within the last 4 ms may then get bytes out of order.
# Harm: bytes
# Rank: 90
# Why: No unprivileged option makes a socket refuse a write, and a reader that asked its kernel at each read would lose what rings save.
"""A client reads without a pause. A program outside Nearwire takes the server's socket and writes B, and then tells the server
to write C. The client reads C first.

In `control` the taker runs under Nearwire.
"""

import os
import socket

from rig.pair import CONTROL, End, connect, run

PIDFD_GETFD = 438
OUTSIDE = ["sh", "-c", 'shift 3; exec "$@"', "sh"]  # It drops `nearwire run --`.


def serve(c, order):
    """Echoes until it is told to write C."""
    with open(os.open(order, os.O_RDONLY | os.O_NONBLOCK), "rb", 0) as told:
        while not told.read(1):
            c.send(c.recv(1))
    c.recv(1), c.send(b"C")


def first_letter(c):
    while (came := c.send(b"x") and c.recv(1, socket.MSG_WAITALL)) == b"x":
        pass
    return came.decode()


def is_wrong(order):
    client, server, taker = End("vm0"), End("vm1"), End("vm1", () if CONTROL else OUTSIDE)
    connect(client, server)
    os.mkfifo(order)
    number = server("c.fileno()")
    server.tell(f"serve(c, {order!r})"), taker(f"told = os.open({order!r}, os.O_WRONLY)\n0")
    client.tell("first_letter(c)")
    taker(f"taken = ctypes.CDLL(None).syscall({PIDFD_GETFD}, os.pidfd_open({server.p.pid}), {number}, 0)\ntime.sleep(.02)")
    taker("os.write(taken, b'B'), os.write(told, b'!')")
    print("the client's first letter:", came := client.hear())
    client.kill(), server.kill(), taker.kill()
    return came == "C"


run(lambda: any(is_wrong(os.path.abspath(f"order{each}")) for each in range(5)))
