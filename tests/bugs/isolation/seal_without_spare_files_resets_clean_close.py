#!/usr/bin/python3
# Status: fixed
"""A migration on an agent with few spare files turns clean closes into resets.

The agent has a hard limit of 1,024 files, and six other VMs have taken their shares with ordinary
processes. A server has 440 connections on rings, each with an unread request, when it migrates. It then
reads every request, answers, and shuts down its side. Every client should get the answer and a clean end.
Some get ECONNRESET.

Control: the agent's limit is 8,192 files.
"""

import collections
import os
import resource
import socket
import time

from scenarios.spent_share import workers
from rig.roles import CONTROL, hear, lab, run, start, status, tell


CONNECTIONS = 440


def server():
    listener = socket.create_server(("", 7000), backlog=1024)
    print("listening")
    held = [listener.accept()[0] for _ in range(CONNECTIONS)]
    for _ in range(40):
        for s in held:
            s.send(s.recv(1))
    input()
    for s in held:
        s.sendall(s.recv(100).upper())
        s.shutdown(socket.SHUT_WR)
    print("answered")
    input()


def client(host):
    held = [socket.create_connection((host, 7000)) for _ in range(CONNECTIONS)]
    for _ in range(40):
        for s in held:
            s.send(b"x"), s.recv(1)
    print("connected")
    input()
    for s in held:
        s.send(b"request")
    print("sent")
    input()
    endings = collections.Counter()
    for s in held:
        got = b""
        try:
            while piece := s.recv(100):
                got += piece
            endings[f"{got.decode()}, EOF"] += 1
        except OSError as error:
            endings[f"{got.decode()}, {error.strerror}"] += 1
    print(dict(endings))


def main():
    reader = start(0, server)
    assert hear(reader) == "listening"
    writer = start(1, client, lab("addr", "vm0"))
    assert hear(writer) == "connected"
    for index in range(2, 8):
        assert hear(start(index, workers)) == "started"
    tell(writer)
    assert hear(writer) == "sent"
    figures = status()
    assert figures["totals"]["shm_connections"] == CONNECTIONS
    print("the agent has", len(os.listdir(f"/proc/{figures['worker_pid']}/fd")), "files open")
    lab("migrate", "vm0", "host1")
    tell(reader)
    assert hear(reader) == "answered"
    time.sleep(0.3)
    tell(writer)
    expected, came = str({"REQUEST, EOF": CONNECTIONS}), hear(writer)
    print(f"expected: {expected}\ncame: {came}")
    return int(came != expected)


resource.setrlimit(resource.RLIMIT_NOFILE, (8192, 8192))
run(main, 2, 8, prefix=["prlimit", f"--nofile={8192 if CONTROL else 1024}"])
