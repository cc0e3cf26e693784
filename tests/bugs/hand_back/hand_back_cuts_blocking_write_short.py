#!/usr/bin/python3
# Status: fixed
"""A blocking write returns short, with no signal, timeout or error, when its socket is handed back meanwhile.

One thread sends 20 MB in one call, and waits for room. The socket has 1,000 unread ring bytes. Another thread
passes it over a Unix socket. The kernel's socket looks closed while it is rebuilt, and the write takes that
POLLHUP for the end. A program that counts on a whole write loses the rest. The control passes nothing.
"""

import socket
import threading
import time

from scenarios.parts import draining_server
from rig.roles import CONTROL, address, connected, expect, in_ring, need_ring, run, start, tell, verdict

SIZE = 20_000_000
ROUNDS = 30


def client(host, port, passes):
    s = connected(host, port)
    time.sleep(0.1)
    print("unread", in_ring(s))
    sent = []
    writer = threading.Thread(target=lambda: sent.append(s.send(bytes(SIZE))))
    writer.start()
    time.sleep(0.2)
    carrier = socket.socketpair()
    socket.send_fds(carrier[0], [b"."], [s.fileno()] * passes)
    time.sleep(0.1)
    print("passed")
    writer.join()
    s.recv(1000, socket.MSG_WAITALL)
    print("sent", sent[0])


def one(port):
    expect(reader := start(0, draining_server, port), "listening")
    writer = start(1, client, address(0), port, not CONTROL)
    need_ring(expect(writer, "unread"))
    expect(writer, "passed")
    tell(reader)
    return verdict(str(SIZE), expect(writer, "sent"))


run(lambda: int(any(one(7000 + index) for index in range(ROUNDS))))
