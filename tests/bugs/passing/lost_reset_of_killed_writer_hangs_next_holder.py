#!/usr/bin/python3
# Status: fixed
"""Three clients are killed while their link loses every packet. Meanwhile one server passes its socket on, one leaves
it to a child, and one drops its rights. Each reader must hear of the end once the link is back.

In `control` the servers keep their sockets and rights.
"""

import os
import socket
import time

from rig.commands import run as run_command
from rig.lab import in_vm
from rig.pair import CONTROL, End, connect, outcome, run
from rig.verdict import need


def tc(words):
    run_command(*in_vm("vm1", plain=True), "tc", "qdisc", *words.split())


def by_itself(c):
    return outcome(lambda: c.recv(99))


def by_message(c):
    sender, receiver = socket.socketpair()
    socket.send_fds(sender, [b"x"], [c.fileno()]), c.close()
    return by_itself(socket.socket(fileno=socket.recv_fds(receiver, 1, 1)[1][0]))


def by_child(c):
    source, sink = os.pipe()
    if os.fork() != 0:
        c.close(), os.write(sink, b"x"), os.wait(), os._exit(0)
    os.read(source, 1)
    return by_itself(c)


def as_another_user(c):
    os.setuid(65534)
    return by_itself(c)


def main():
    pairs = {way: (End("vm0"), End("vm1")) for way in ("by_message", "by_child", "as_another_user")}
    for server, client in pairs.values():
        connect(server, client)
    tc("add dev eth0 root pfifo")
    time.sleep(0.5)  # after a change of the network, the next writes go over TCP
    for server, client in pairs.values():
        for _ in range(20):
            client("c.send(bytes(400))")
            need(server("c.recv(999)") == 400, "the request has not come")
    tc("change dev eth0 root pfifo limit 0")
    for way, (server, client) in pairs.items():
        client.kill()
        server.tell("by_itself(c)" if CONTROL else f"{way}(c)")
    time.sleep(1)
    tc("del dev eth0 root")
    until = time.monotonic() + 30
    came = [
        "BLOCKED" if server.is_silent(max(until - time.monotonic(), 0)) else server.hear() for server, _ in pairs.values()
    ]
    print("expected: an end of file or ECONNRESET for each\ncame:    ", came)
    return not set(came) <= {"EOF", "ECONNRESET"}


run(main)
