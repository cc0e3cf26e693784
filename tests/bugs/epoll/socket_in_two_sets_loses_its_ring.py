#!/usr/bin/python3
# Status: fixed
"""A socket stays in the epoll sets of two threads. Each message wakes both, so the sets keep to their lanes, and one of them
keeps the socket's ring shut for good.

The second set waits for the socket's hang-up. For another socket, it waits for the requests too.

Control: the second set has neither.
"""

import select
import socket
import threading
import time

from rig import ends
from rig.warming import data_segments

BATCH = 100
FIRST_BATCHES = 5
MOST_BATCHES = 60


def server(s, trigger):
    sockets = {each.fileno(): each for each in (s, ends.LISTENER.accept()[0])}
    first, second = select.epoll(), select.epoll()
    for number, events in zip(sockets, (select.EPOLLRDHUP, select.EPOLLIN)):
        first.register(number, select.EPOLLIN)
        if trigger:
            second.register(number, events)

    def serve(its_set):
        while True:
            for number, _ in its_set.poll():
                request = ends.attempt(sockets[number].recv, 100, socket.MSG_DONTWAIT)
                if isinstance(request, bytes):
                    sockets[number].sendall(request)

    for its_set in first, second:
        threading.Thread(target=serve, args=[its_set], daemon=True).start()
    ends.meet()


def is_batch_on_rings(one):
    before = data_segments(one)
    for count in range(BATCH):
        one.sendall(request := b"request %d" % count)
        assert one.recv(100) == request
        time.sleep(0.0005)
    return ends.PLAIN or data_segments(one) == before


def path_of(one):
    for _ in range(FIRST_BATCHES):
        is_batch_on_rings(one)
    return "rings" if any(is_batch_on_rings(one) for _ in range(MOST_BATCHES)) else "TCP"


def client(s, _):
    other = socket.create_connection((ends.ADDRESS, ends.PORT), timeout=30)
    paths = f"{path_of(s)}, {path_of(other)}"
    ends.meet()
    return paths


ends.run(lambda said: said == "rings, rings")
