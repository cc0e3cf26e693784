#!/usr/bin/python3
# Status: fixed
"""A socket that waits in the Unix queue of a parent outside the VM goes back to rings, and the parent then
loses bytes.

A manager starts a program in vm0 with a socketpair. The program passes its connection to the manager, keeps
its copy, and makes some hundred more round trips. The manager takes the descriptor off its queue only then,
and reads. It gets none of the 1,000 bytes that the peer has sent meanwhile, but it does get the clean EOF
that follows them. In the control the manager takes the descriptor at once.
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
    print("passed")
    wait_to_be_told()
    warm(s, True, 600)
    time.sleep(0.2)
    print("unread", max(in_ring(s), 0))
    wait_to_be_told()


def case():
    one, other = socket.socketpair()
    expect(start(1, half_closing_server), "listening")
    expect(child := start(0, front, address(1), one.fileno(), pass_fds=[one.fileno()]), "passed")
    if CONTROL:
        descriptor = socket.recv_fds(other, 1, 1)[1][0]
    tell(child)
    print("bytes unread in the program's ring:", expect(child, "unread"))
    if not CONTROL:
        descriptor = socket.recv_fds(other, 1, 1)[1][0]
    return verdict("1000 A, then EOF", read_to_end(descriptor))


run(case)
