"""long_write.py receive|write|writev|sendfile ADDRESS PORT FILE: sends the file in one call."""

import hashlib
import os
import socket
import sys

role, address, port, path = sys.argv[1:]
with open(path, "rb") as file:
    data = memoryview(file.read())
    if role == "receive":
        connection, _ = socket.create_server((address, int(port))).accept()
        digest = hashlib.sha256()
        while piece := connection.recv(1 << 20):
            digest.update(piece)
        assert digest.digest() == hashlib.sha256(data).digest()
        sys.exit()
    connection = socket.create_connection((address, int(port)))
    if role == "write":
        sent = os.write(connection.fileno(), data)
    elif role == "writev":
        head = [data[at:at + 1000] for at in range(0, 1_000_000, 1000)]
        sent = os.writev(connection.fileno(), [*head, data[1_000_000:]])
    else:
        sent = os.sendfile(connection.fileno(), file.fileno(), 0, len(data))
    assert sent == len(data)
