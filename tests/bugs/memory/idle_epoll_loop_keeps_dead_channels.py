#!/usr/bin/python3
# Status: fixed
"""An idle epoll server keeps its dead peers' channels mapped, with two descriptors each, for good.

Twenty clients use rings and close their connections. The server's loop then handles 200 events that are not
on rings (here from its standard input), and goes idle. The clients exit, and the agent seals their
channels, but the server never hears of it.

Control: 20 events in place of 200.
"""

import os
import select
import socket
import time

from rig.roles import CONTROL, chat, hear, lab, run, start, status, tell


CLIENTS = 20


def server():
    listener, poller, peers = socket.create_server(("", 7000)), select.epoll(), {}
    poller.register(listener, select.EPOLLIN), poller.register(0, select.EPOLLIN)
    print("listening")
    while True:
        for number, _ in poller.poll():
            if number == 0:
                os.read(0, 1)
            elif number == listener.fileno():
                peer = listener.accept()[0]
                peers[peer.fileno()] = peer
                poller.register(peer, select.EPOLLIN)
            elif piece := peers[number].recv(1):
                peers[number].send(piece)
            else:
                peers.pop(number).close()


def client(host):
    s = chat(socket.create_connection((host, 7000)), True, 100)
    print("connected")
    input()
    s.close()
    print("closed")
    input()


def main():
    loop = start(0, server)
    assert hear(loop) == "listening"

    def held():
        return (
            open(f"/proc/{loop.pid}/maps").read().count("nearwire-channel"),
            len(os.listdir(f"/proc/{loop.pid}/fd")),
        )

    clients = [start(1, client, lab("addr", "vm0")) for _ in range(CLIENTS)]
    assert all(hear(each) == "connected" for each in clients) and held()[0] > 0
    assert all(tell(each) or hear(each) == "closed" for each in clients)
    time.sleep(0.3)
    for _ in range(20 if CONTROL else 200):
        tell(loop), time.sleep(0.002)
    for each in clients:
        each.kill(), each.wait()
    time.sleep(25)
    print("expected: no channel is mapped in the server, 25 s after its last client has gone")
    print("came: %d channels and %d descriptors; the agent has %d channels" % (*held(), status()["channels"]))
    return int(held()[0] != 0)


run(main, 1, 2)
