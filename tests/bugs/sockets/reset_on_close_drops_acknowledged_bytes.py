#!/usr/bin/python3
# Status: fixed
"""A server waits until SIOCOUTQ says that its answer is acknowledged, and then closes with a reset: by SO_LINGER, or on an
unread byte. Its client is half a second late, and on TCP it still reads the whole answer. The link carries 100 Mbit/s.

In `control` the server closes in the ordinary way.
"""

import fcntl
import termios
import time

from rig.commands import nw
from rig.pair import CONTROL, End, connect, outcome, run

SIZE = 200_000


def count(c):
    total = 0
    while isinstance(more := outcome(lambda: c.recv(1 << 20)), int):
        total += more
    return total


def answer_and_close(c):
    c.sendall(bytes(SIZE))
    while fcntl.ioctl(c, termios.TIOCOUTQ, bytes(4)) != bytes(4):
        time.sleep(0.001)
    c.close()


def is_short(lingers):
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    lingers and server(f"c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', {int(not CONTROL)}, 0))")
    for _ in range(20):
        server.tell("c.sendall(bytes(SIZE))"), client("time.sleep(0.01)\nc.recv(SIZE, socket.MSG_WAITALL)"), server.hear()
    lingers or CONTROL or client("c.send(b'x')")
    server.tell("answer_and_close(c)")
    came = client("time.sleep(0.5)\ncount(c)")
    print(f"the client reads {came} of {SIZE} bytes")
    return came != SIZE


def main():
    nw("lab", "exec", "--plain", "vm1", "--", *"tc qdisc add dev eth0 root tbf rate 100mbit burst 16kb limit 8mb".split())
    return any([is_short(True), is_short(False)])


run(main)
