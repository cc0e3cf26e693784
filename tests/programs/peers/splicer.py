"""splicer.py splice|read|write|loop ADDRESS PORT: each line of input has the writer send some messages.

`write` blocks, and `loop` waits for room in epoll. The other end takes all by splice or by read, checks it,
and acknowledges each message.
"""

import contextlib
import os
import random
import select
import socket
import struct
import sys

role, address, port = sys.argv[1:]
content = random.Random(1)


def send_from_loop(message):
    with select.epoll() as loop:
        loop.register(connection, select.EPOLLOUT)
        connection.setblocking(False)
        rest = memoryview(message)
        while rest and loop.poll():
            with contextlib.suppress(BlockingIOError):
                rest = rest[connection.send(rest):]
        connection.setblocking(True)


if role in ("write", "loop"):
    connection = socket.create_connection((address, int(port)))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    send = connection.sendall if role == "write" else send_from_loop
    for line in sys.stdin:
        count, size = map(int, line.split())
        for _ in range(count):
            send(struct.pack("I", size) + content.randbytes(size))
            assert connection.recv(1) == b"+"
        print("done", flush=True)
    sys.exit()

connection, _ = socket.create_server((address, int(port))).accept()
pipe_out, pipe_in = os.pipe()


def take_some(most):
    if role == "read":
        return connection.recv(most)
    return os.read(pipe_out, os.splice(connection.fileno(), pipe_in, most))


def take(size):
    taken = bytearray()
    while len(taken) < size and (more := take_some(size - len(taken))):
        taken += more
    return taken


while head := take(4):
    (size,) = struct.unpack("I", head)
    message = take(size)
    connection.sendall(b"+")
    assert message == content.randbytes(size)
