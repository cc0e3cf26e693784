"""Requests and replies whose bytes a test knows.

known_bytes.py serve        answers on PORT and the next one. It forks for each connection but the first
known_bytes.py ask ADDRESS  reads lines "PORT NUMBER SIZE COUNT", and makes so many exchanges
"""

import os
import random
import select
import socket
import struct
import sys
import tempfile

PORT = 7000


def request(size):
    return struct.pack("!I", size) + random.Random(size).randbytes(size % 3000)


def reply(size):
    return random.Random(-size).randbytes(size)


def answer(peer):
    while head := peer.recv(4, socket.MSG_PEEK | socket.MSG_WAITALL):
        [size] = struct.unpack("!I", head)
        assert peer.recv(len(request(size)), socket.MSG_WAITALL) == request(size)
        if size % 2:
            with tempfile.TemporaryFile() as file:
                file.write(b"skipped" + reply(size))
                file.flush()
                peer.sendfile(file, 7)
        else:
            assert peer.sendmsg([reply(size)[:100], reply(size)[100:]]) == size
        print("answered", flush=True)


def serve():
    both = {"family": socket.AF_INET6, "dualstack_ipv6": True}
    listeners = [socket.create_server(("::", port), **both) for port in (PORT, PORT + 1)]
    answer(listeners[0].accept()[0])
    while True:
        with select.select(listeners, [], [])[0][0].accept()[0] as peer:
            if os.fork() == 0:
                return answer(peer)


def ask(address):
    peers = {}
    for line in sys.stdin:
        port, number, size, count = map(int, line.split())
        if number not in peers:
            peers[number] = socket.create_connection((address, port))
        for each in range(size, size + count):
            peers[number].sendall(request(each))
            assert peers[number].recv(each, socket.MSG_WAITALL) == reply(each)
        if count == 0:
            peers.pop(number).close()
        print("done", flush=True)


if __name__ == "__main__":
    {"serve": serve, "ask": ask}[sys.argv[1]](*sys.argv[2:])
