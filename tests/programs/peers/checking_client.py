"""Usage: checking_client.py echo|http|memcached HOST PORT

Sends random bodies over a few long-lived connections and checks every reply, until standard input closes.
It never reconnects, and any error ends it with a traceback.
"""

import http.client
import os
import random
import select
import socket
import sys
import threading
import traceback

CONNECTIONS = 4
TIMEOUT = 60


class Echo:
    def __init__(self, host, port):
        self.socket = socket.create_connection((host, port), TIMEOUT)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.replies = self.socket.makefile("rb")

    def round_trip(self, body):
        self.socket.sendall(body)
        return self.replies.read(len(body))


class Memcached(Echo):
    def round_trip(self, body):
        key = b"key%d" % id(self)
        self.socket.sendall(b"set %s 0 0 %d\r\n%s\r\nget %s\r\n" % (key, len(body), body, key))
        assert self.replies.readline() == b"STORED\r\n"
        assert self.replies.readline() == b"VALUE %s 0 %d\r\n" % (key, len(body))
        value = self.replies.read(len(body))
        assert self.replies.read(7) == b"\r\nEND\r\n"
        return value


class Http:
    def __init__(self, host, port):
        self.connection = http.client.HTTPConnection(host, port, TIMEOUT)
        self.connection.connect()
        self.connection.auto_open = False

    def round_trip(self, body):
        self.connection.request("POST", "/", body)
        reply = self.connection.getresponse()
        assert reply.status == 200, reply.status
        return reply.read()


def converse(connection):
    """Bodies are from 1 byte to 512 KiB long, evenly spread over the powers of two."""
    checked = 0
    while not select.select([sys.stdin], [], [], 0)[0]:
        body = random.randbytes(int(2 ** random.uniform(0, 19)))
        assert connection.round_trip(body) == body, f"wrong reply after {checked} bytes"
        checked += len(body)
    assert checked > 0
    print(checked, "bytes checked")


def fail(error):
    traceback.print_exception(error.exc_value)
    os._exit(1)


def main(protocol, host, port):
    kind = {"echo": Echo, "http": Http, "memcached": Memcached}[protocol]
    connections = [kind(host, int(port)) for _ in range(CONNECTIONS)]
    threading.excepthook = fail
    for connection in connections:
        threading.Thread(target=converse, args=[connection]).start()


if __name__ == "__main__":
    main(*sys.argv[1:])
