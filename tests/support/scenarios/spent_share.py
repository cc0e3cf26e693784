"""Programs enough to spend a VM's share of the agent's files."""

import os
import socket
import time


def workers():
    listener = socket.create_server(("127.0.0.1", 0))
    for _ in range(60):
        if os.fork() == 0:
            (s := socket.create_connection(listener.getsockname())).send(b"x")
            time.sleep(100)
            os._exit(0)
        with listener.accept()[0] as peer:
            peer.recv(1)
    print("started")
    input()
