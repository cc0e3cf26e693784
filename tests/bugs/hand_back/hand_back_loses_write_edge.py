#!/usr/bin/python3
# Status: fixed
"""An edge-triggered writer never hears that there is room again, if its socket is handed back meanwhile.

One thread writes until EAGAIN and then waits for EPOLLOUT with EPOLLET. The socket has 1,000 unread ring
bytes. Another thread passes it over a Unix socket, and the peer reads all there is while that hand-back is
under way. The guest answers for such a socket that it is not writable, which spends the kernel's one edge.
The agent is paused for half a second to widen the moment; under load it needs no fault. The control passes
nothing.
"""

import select
import socket
import threading
import time

from scenarios.parts import draining_server
from rig.roles import (
    CONTROL,
    address,
    connected,
    expect,
    in_ring,
    lab,
    need_ring,
    run,
    start,
    tell,
    verdict,
    wait_to_be_told,
)


def write_all(s, results):
    left, edges = 20_000_000, select.epoll()
    edges.register(s, select.EPOLLOUT | select.EPOLLET)
    while left > 0:
        try:
            left -= s.send(bytes(min(left, 65536)))
        except BlockingIOError:
            if not edges.poll(4):
                return results.append(f"no event, writable: {bool(select.select([], [s], [], 0)[1])}")
    results.append("all sent")


def client(host, port, passes):
    s = connected(host, port)
    time.sleep(0.1)
    print("unread", in_ring(s))
    s.setblocking(False)
    results = []
    writer = threading.Thread(target=write_all, args=(s, results))
    writer.start()
    time.sleep(0.2)
    print("full")
    wait_to_be_told()
    carrier = socket.socketpair()
    socket.send_fds(carrier[0], [b"."], [s.fileno()] * passes)
    writer.join()
    s.recv(1000)
    print("result", results[0])


def case(port=7000):
    expect(reader := start(0, draining_server, port), "listening")
    writer = start(1, client, address(0), port, not CONTROL)
    need_ring(expect(writer, "unread"))
    expect(writer, "full")
    lab("pause", "host0")
    tell(writer), time.sleep(0.2)
    tell(reader), time.sleep(0.3)
    lab("resume", "host0")
    return verdict("all sent", expect(writer, "result"))


run(case)
