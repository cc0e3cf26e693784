#!/usr/bin/python3
"""An idle epoll server keeps a channel that it never used mapped, with two descriptors, for good.

A client sends its bytes and makes no further call, so it never maps the channel and no slot is given out. The
server maps it while it reads them, closes the connection and goes idle. The client exits, and the agent seals
the channel.

Control: the server's loop has one more event afterwards.
"""

import os
import select
import socket
import sys
import time

from in_lab import in_a_lab, lab, start
from talk import CONTROL, hear, tell

BYTES = 2000


def channels_of(pid):
    return open(f"/proc/{pid}/maps").read().count("nearwire-channel")


def server():
    listener, poller = socket.create_server(("", 7000)), select.epoll()
    print("listening")
    with listener.accept()[0] as peer:
        poller.register(peer, select.EPOLLIN)
        input()
        for _ in range(BYTES):
            poller.poll(), peer.recv(1), time.sleep(0.005)
            if channels_of("self"):
                break
    poller.register(0, select.EPOLLIN)
    print("closed")
    while poller.poll() and os.read(0, 1):
        listener.getsockname()


def client(host):
    s = socket.create_connection((host, 7000))
    for _ in range(BYTES):
        s.send(b"x"), time.sleep(0.0005)
    print("sent")
    input()


def main():
    loop = start("vm0", server)
    assert hear(loop) == "listening"
    sender = start("vm1", client, lab("addr", "vm0"))
    assert hear(sender) == "sent"
    tell(loop)
    assert hear(loop) == "closed"
    time.sleep(0.5)
    assert (channels_of(loop.pid), channels_of(sender.pid)) == (1, 0)
    sender.kill(), sender.wait()
    for _ in range(100):
        time.sleep(0.1)
        if CONTROL:
            tell(loop)
        if channels_of(loop.pid) == 0:
            break
    print("expected: no channel is mapped in the server, 10 s after its client has gone")
    print("came:", channels_of(loop.pid))
    assert loop.poll() is None
    return int(channels_of(loop.pid) != 0)


sys.exit(in_a_lab(main, "--hosts", 1, "--vms", 2))
