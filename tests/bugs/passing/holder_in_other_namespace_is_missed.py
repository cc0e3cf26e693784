#!/usr/bin/python3
# Status: fixed
"""A socket that is passed to a sibling in another network namespace goes back to rings, and the sibling
loses bytes.

A manager makes a socketpair and starts two programs under Nearwire: a front in vm0, and a worker in vm2.
The front passes its connection to the worker with SCM_RIGHTS, keeps its copy, and makes some hundred more
round trips. Then the worker reads. It gets none of the 1,000 bytes that the peer has sent meanwhile, but it
does get the clean EOF that follows them. The control starts the worker in vm0.
"""

import socket
import time

from scenarios.parts import half_closing_server
from rig.roles import (
    CONTROL,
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


def front(host, carrier):
    s = connected(host)
    socket.send_fds(socket.socket(fileno=carrier), [b"."], [s.fileno()])
    warm(s, True, 600)
    time.sleep(0.2)
    print("unread", in_ring(s))
    wait_to_be_told()


def worker(carrier):
    descriptor = socket.recv_fds(socket.socket(fileno=carrier), 1, 1)[1][0]
    wait_to_be_told()
    print("read", read_to_end(descriptor))


def case():
    one, other = socket.socketpair()
    expect(start(1, half_closing_server), "listening")
    second = start(0 if CONTROL else 2, worker, other.fileno(), pass_fds=[other.fileno()])
    first = start(0, front, address(1), one.fileno(), pass_fds=[one.fileno()])
    print("bytes unread in the front's ring:", expect(first, "unread"))
    tell(second)
    return verdict("1000 A, then EOF", expect(second, "read"))


run(case, vms=3)
