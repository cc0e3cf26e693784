#!/usr/bin/python3
# Status: fixed
"""A process that enters a VM after living in another is not found as a socket's holder, and loses bytes.

A worker lives in vm2 while the agent makes two searches over a second apart. It then enters vm0 with setns,
and the front there passes it a connection and keeps its copy. The front goes back to rings. The worker
reads EOF and none of the 1,000 bytes before it. In the control the worker enters vm0 before the searches.
"""

import ctypes
import os
import socket
import time

from rig.roles import (
    CONTROL,
    accepted,
    address,
    connected,
    expect,
    in_ring,
    read_to_end,
    run,
    start,
    tell,
    verdict,
    wait_to_be_told,
    warm,
)


NAME = "\0hand-over"


def peer():
    for port in 7001, 7002, 7000:
        s = accepted(port)
        warm(s, False, 600)
    s.sendall(b"A" * 1000)
    s.shutdown(socket.SHUT_WR)
    wait_to_be_told()


def front(host):
    print("front", os.getpid())
    for port in 7001, 7002:  # a socket that has been in a child is searched for
        wait_to_be_told()
        with connected(host, port) as s:
            s.set_inheritable(True), os.system("true"), warm(s, True, 600)
    wait_to_be_told()
    s = connected(host)
    (carrier := socket.socket(socket.AF_UNIX)).connect(NAME)
    socket.send_fds(carrier, [b"."], [s.fileno()])
    warm(s, True, 600)
    time.sleep(0.2)
    print("unread", max(in_ring(s), 0))
    wait_to_be_told()


def worker(pid):
    wait_to_be_told()
    if ctypes.CDLL(None).setns(os.open(f"/proc/{pid}/ns/net", os.O_RDONLY), 0) == 0:
        (listener := socket.socket(socket.AF_UNIX)).bind(NAME), listener.listen()
        print("entered")
        descriptor = socket.recv_fds(listener.accept()[0], 1, 1)[1][0]
        wait_to_be_told()
        print("read", read_to_end(descriptor))


def case():
    other, first = start(1, peer), start(0, front, address(1))
    second = start(2, worker, int(expect(first, "front")))
    time.sleep(0.3)
    if CONTROL:
        tell(second), expect(second, "entered")
    for _ in range(2):
        expect(other, "listening"), tell(first)
    expect(other, "listening")
    if not CONTROL:
        tell(second), expect(second, "entered")
    tell(first)
    print("bytes unread in the front's ring:", expect(first, "unread"))
    tell(second)
    return verdict("1000 A, then EOF", expect(second, "read"))


run(case, vms=3)
