"""first_burst.py answer|write ADDRESS PORT: after some small exchanges, prints how much the socket takes."""

import contextlib
import signal
import socket
import sys
import time

role, address, port = sys.argv[1:]
if role == "answer":
    connection, _ = socket.create_server((address, int(port))).accept()
    while connection.recv(1) == b"x":
        connection.send(b"x")
    signal.pause()

connection = socket.create_connection((address, int(port)))
for _ in range(1000):
    connection.send(b"x"), connection.recv(1), time.sleep(0.001)
connection.setblocking(False)
taken = 0
with contextlib.suppress(BlockingIOError):
    while True:
        taken += connection.send(bytes(10_000))
print(taken)
