#!/usr/bin/python3
# Status: fixed
# Cores: 2
"""A server forks a child for an upload whose first bytes are in the ring, and waits for it. The child reads 2.2 GB.
Then the parent closes, which must send a FIN. Or the client resets, and the parent's read must give only the error.

In `control` the upload has 200 MB.
"""

import os
import socket

from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from scenarios.kernels_end import KernelsEnd

FIRST, PIECE = b"the first bytes", 1 << 20
PIECES = 200 if CONTROL else 2100


def read_in_child(c, count):
    if os.fork() == 0:
        print(0)
        while count:
            count -= c.recv_into(bytearray(PIECE), min(count, PIECE), socket.MSG_TRUNC) or os._exit(1)
        os._exit(0)
    return os.wait()[1]


def upload():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    client(f"c.send({FIRST})"), need_ring_bytes(server)
    server(f"read_in_child(c, {len(FIRST) + PIECES * PIECE})")
    client(f"piece = bytes({PIECE})\n0")
    for _ in range(PIECES // 100):
        client("for _ in range(100): c.sendall(piece)\n0")
    assert server.hear() == 0
    return server, client


def main():
    server, client = upload()
    server("c.close()")
    after_close = client("c.recv(99)")
    server, client = upload()
    end = KernelsEnd(server)
    client("c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0)), c.close()"), end.wait()
    came = [after_close, server("c.recv(99).decode()")]
    print("expected: EOF at the client, ECONNRESET at the parent\ncame:    ", came)
    return came != ["EOF", "ECONNRESET"]


run(main)
