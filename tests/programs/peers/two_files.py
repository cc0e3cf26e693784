"""two_files.py read|send ADDRESS PORT FILE: two connections, on which the file is sent by sendfile.

Each line of the sender's input says on how many of them it goes before the reader is told to read.
"""

import os
import socket
import sys

role, address, port, path = sys.argv[1:]
with open(path, "rb") as file:
    data = file.read()
    if role == "read":
        listener = socket.create_server((address, int(port)))
        orders, *connections = [listener.accept()[0] for _ in range(3)]
        while order := orders.recv(1):
            for connection in connections[: order[0]]:
                assert connection.recv(len(data), socket.MSG_WAITALL) == data
            for connection in connections * 20:
                connection.send(connection.recv(1))
        sys.exit()
    orders, *connections = [socket.create_connection((address, int(port))) for _ in range(3)]
    for line in sys.stdin:
        for connection in connections[: int(line)]:
            assert os.sendfile(connection.fileno(), file.fileno(), 0, len(data)) == len(data)
        orders.send(bytes([int(line)]))
        for connection in connections * 20:
            assert connection.send(b"?") and connection.recv(1) == b"?"
        print("done", flush=True)
