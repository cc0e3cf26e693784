"""Traffic of a known size.

talk.py serve                                    echoes on port 7000
talk.py ask ADDRESS SIZE COUNT                   sends COUNT messages for each line of input
talk.py pace ADDRESS SIZE RATE [PER_CONNECTION]  sends RATE messages a second until its input ends
"""

import itertools
import os
import select
import socket
import sys
import threading
import time

PORT = 7000


def echo(peer):
    with peer:
        while data := peer.recv(65536):
            peer.sendall(data)


def serve():
    listener = socket.create_server(("::", PORT), family=socket.AF_INET6, dualstack_ipv6=True)
    while True:
        threading.Thread(target=echo, args=[listener.accept()[0]]).start()


def exchange(peer, size):
    message = os.urandom(size)
    peer.sendall(message)
    assert peer.recv(size, socket.MSG_WAITALL) == message


def ask(address, size, count):
    peer = socket.create_connection((address, PORT))
    for _ in sys.stdin:
        for _ in range(int(count)):
            exchange(peer, int(size))
        print("done", flush=True)


def pace(address, size, rate, per_connection=10**9):
    began, peer = time.monotonic(), None
    for sent in itertools.count():
        if select.select([0], [], [], max(0, began + sent / float(rate) - time.monotonic()))[0]:
            return
        if sent % int(per_connection) == 0:
            peer = socket.create_connection((address, PORT))
        exchange(peer, int(size))
        if sent == 100:
            print("going", flush=True)


if __name__ == "__main__":
    {"serve": serve, "ask": ask, "pace": pace}[sys.argv[1]](*sys.argv[2:])
