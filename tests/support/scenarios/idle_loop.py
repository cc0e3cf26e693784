"""An epoll server that maps a channel, gets no slot in it and goes idle."""

import os
import select
import socket
import time

from rig.roles import CONTROL, hear, lab, start, tell

BYTES = 2000


def channels_of(pid):
    return open(f"/proc/{pid}/maps").read().count("nearwire-channel")


def share(poller, how):
    if how == "exec":
        os.set_inheritable(poller.fileno(), True)
        os.system("true")
    if how == "fork" and os.fork() == 0:
        os._exit(0)


def server(how):
    listener, poller = socket.create_server(("", 7000)), select.epoll()
    share(poller, how)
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


def keeps_channel(how):
    loop = start(0, server, how)
    assert hear(loop) == "listening"
    sender = start(1, client, lab("addr", "vm0"))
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
    left = channels_of(loop.pid)
    print("expected: no channel is mapped in the server, 10 s after its client has gone")
    print(f"came ({how}):", left)
    assert loop.poll() is None
    loop.kill(), loop.wait()
    return int(left != 0)
