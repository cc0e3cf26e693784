"""Usage: echo_peer.py PORT [ADDRESS]

With an address, sends random bytes there and checks their echo until standard input ends. Without, echoes.
"""

import os
import select
import socket
import sys
import threading


def echo(connection):
    while data := connection.recv(65536):
        connection.sendall(data)


def serve(port):
    listener = socket.create_server(("", port), family=socket.AF_INET6, dualstack_ipv6=True)
    print("listening", flush=True)
    while True:
        threading.Thread(target=echo, args=[listener.accept()[0]]).start()


def call(port, address):
    connection = socket.create_connection((address, port), timeout=20)
    sent = 0
    while not select.select([sys.stdin], [], [], 0.002)[0]:
        message, reply = os.urandom(4000), b""
        connection.sendall(message)
        while len(reply) < len(message):
            part = connection.recv(65536)
            assert part, "the stream ended early"
            reply += part
        assert reply == message
        sent += len(message)
    print(sent)


if __name__ == "__main__":
    (call if len(sys.argv) > 2 else serve)(int(sys.argv[1]), *sys.argv[2:])
