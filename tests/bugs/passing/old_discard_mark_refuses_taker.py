#!/usr/bin/python3
# Status: fixed
"""A busy server forks, and returns to rings beside the idle child. It closes the socket with a request unread, which
leaves the kDiscardMark. The child reads the request, serves the connection, and takes rings of its own. That removes
the kUnreadMark, and leaves the other. A third process then takes the socket from the child.

In `control` the server closes the socket before the request comes.
"""

import ctypes
import os

from rig.pair import CONTROL, End, connect, need_ring_bytes, run, warm, warm_onto_rings

PIDFD_GETFD = 438


def take(pid, descriptor):
    libc = ctypes.CDLL(None, use_errno=True)
    if (taken := libc.syscall(PIDFD_GETFD, os.pidfd_open(pid), descriptor, 0)) < 0:
        raise OSError(ctypes.get_errno(), "pidfd_getfd")
    return taken


def fork_worker(c):
    told, tell = os.pipe()
    if (child := os.fork()) == 0:
        os.close(tell)
        os.read(told, 1)
        while c.send(c.recv(1)):
            pass
        os._exit(0)
    return child, tell, c.fileno()


def main():
    server, taker, client = End("vm0"), End("vm0"), End("vm1")
    connect(server, client)
    warm(server, client, 2000)
    child, tell, descriptor = server("fork_worker(c)")
    warm_onto_rings(server, client)
    CONTROL and server("c.close()")
    client("c.send(b'?')")
    CONTROL or need_ring_bytes(server)
    server(f"c.close(); os.write({tell}, b'!')\n0")
    client("c.recv(1)\nfor _ in range(3000): c.send(b'x'); c.recv(1); time.sleep(.0003)\n0")
    taken = taker(f"take({child}, {descriptor})")
    print("pidfd_getfd gave", taken)
    return taken == "EBUSY"


run(main)
