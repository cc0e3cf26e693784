"""The programs that are moved.

talker.py serve                    echoes on port 7000, and is slow to read every other connection
talker.py PROTOCOL ADDRESS FOLDER  checks every byte of the answers on six connections, and is slow to read
                                   some. It leaves the links `rounds` and `failure` in FOLDER

While the file `busy` is in FOLDER, every connection has large requests.
With $PROBE, a client that waits for an answer sends a segment every 2 s, for over four minutes.
"""

import os
import socket
import sys
import time
from _thread import start_new_thread

PORT = 7000
# For each connection: the largest request, and for how long its answer lies unread.
HABITS = [(40, 0), (40, 0), (3000, 0), (3000, 0.05), (60000, 0.02), (200, 0.3)]


def echo(connection, pause):
    while request := connection.recv(65536):
        connection.sendall(request)
        time.sleep(pause)


def serve():
    listener = socket.create_server(("", PORT))
    for number in range(10**9):
        start_new_thread(echo, (listener.accept()[0], number % 2 * 0.1))


def exchange_for(protocol, text):
    """A request, and the body of its answer."""
    if protocol == "redis":
        word = b"$%d\r\n%s\r\n" % (len(text), text)
        return b"*2\r\n$4\r\nECHO\r\n" + word, word
    if protocol == "http":
        return b"GET /%s HTTP/1.1\r\nHost: server\r\n\r\n" % text[:4000], b"/" + text[:4000]
    return text, text


def leave(folder, name, text):
    draft = f"{folder}/{os.urandom(8).hex()}"
    os.symlink(text, draft)
    os.replace(draft, f"{folder}/{name}")


def ask(protocol, address, folder, number, answered):
    largest, pause = HABITS[number]
    while (connection := socket.socket()).connect_ex((address, PORT)) != 0:
        time.sleep(0.1)
    if "PROBE" in os.environ:
        for option, value in (socket.TCP_KEEPIDLE, 2), (socket.TCP_KEEPINTVL, 2), (socket.TCP_KEEPCNT, 127):
            connection.setsockopt(socket.IPPROTO_TCP, option, value)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    answers = connection.makefile("rb")
    try:
        while True:
            most = max(largest, 16000) if os.path.exists(f"{folder}/busy") else largest
            size = 1 + int.from_bytes(os.urandom(2), "big") % (most // 2)
            request, expected = exchange_for(protocol, os.urandom(size).hex().encode())
            connection.sendall(request)
            time.sleep(pause)
            while protocol == "http" and answers.readline().strip():
                pass
            if answers.read(len(expected)) != expected:
                raise ValueError
            answered.add(number)
            time.sleep(0.01)
    except (OSError, ValueError) as error:
        leave(folder, "failure", f'["{type(error).__name__}", {time.time()}]')
        os._exit(1)


def talk(protocol, address, folder):
    answered = set()
    for number in range(len(HABITS)):
        start_new_thread(ask, (protocol, address, folder, number, answered))
    for rounds in range(1, 10**9):
        while len(answered) < len(HABITS):
            time.sleep(0.02)
        answered.clear()
        leave(folder, "rounds", str(rounds))


serve() if sys.argv[1] == "serve" else talk(*sys.argv[1:])
