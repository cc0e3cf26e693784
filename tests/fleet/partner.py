"""One end of a connection whose other end may crash. It prints a JSON line at each step.

partner.py serve PORT       echoes, on every connection, until told "hold": from then on it reads nothing
partner.py WAY HOST PORT    exchanges traffic until a line comes on standard input, then waits in the
                            given way and reports how that ended
"""

import errno
import json
import select
import socket
import sys
import threading
import time

BLOCK = b"x" * 1000
PARTING = b"last words"


def say(**fields):
    print(json.dumps(fields), flush=True)


def echo(connection):
    while (data := connection.recv(65536)) and data != b"hold":
        connection.sendall(data)
    connection.sendall(PARTING)
    threading.Event().wait()


def serve(port):
    listener = socket.create_server(("::", port), family=socket.AF_INET6, dualstack_ipv6=True)
    while True:
        threading.Thread(target=echo, args=(listener.accept()[0],)).start()


def exchange(connection, rounds):
    for _ in range(rounds):
        connection.sendall(BLOCK)
        assert connection.recv(len(BLOCK), socket.MSG_WAITALL) == BLOCK
        time.sleep(0.001)


def wait(connection, way, received):
    if way == "write":
        while True:
            connection.sendall(BLOCK * 100)
    if way == "idle":
        sys.stdin.readline()
    poller = {"poll": select.poll, "epoll": select.epoll}.get(way, lambda: None)()
    if poller:
        poller.register(connection, select.POLLIN)
    while True:
        if poller:
            poller.poll()
        if not (data := connection.recv(65536)):
            return
        received += data


def main(way, host, port):
    connection = socket.create_connection((host, port))
    exchange(connection, 1)
    say(connected=True)
    while not select.select([0], [], [], 0)[0]:
        exchange(connection, 1)
    sys.stdin.readline()
    if way == "again":
        say(ready=True)
        sys.stdin.readline()
        exchange(connection, 10)
        return say(ending="intact")
    connection.sendall(b"hold")
    connection.recv(1, socket.MSG_PEEK)
    say(ready=True)
    received = bytearray()
    try:
        wait(connection, way, received)
        ending = "EOF"
    except OSError as error:
        ending = errno.errorcode[error.errno]
    say(ending=ending, at=time.time(), received=received.decode())


if sys.argv[1] == "serve":
    serve(int(sys.argv[2]))
else:
    main(sys.argv[1], sys.argv[2], int(sys.argv[3]))
