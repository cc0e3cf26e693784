#!/usr/bin/python3
# Status: open
# Fault: During a hand-back, any holder of the socket can use the kernel's repair mode on it, and so forge TCP state inside its own VM. No such packet gets out.
# Harm: results
# Rank: 90
# Why: Repair mode belongs to the socket, and the kernel asks for privilege only of whoever turns it on.
"""A hand-back is held up, and another holder selects a queue for repair. The kernel checks no privilege for that, and
refuses it outside repair mode even to root. In the control that holder tries once the hand-back is over.
"""

import ctypes
import os
import socket

from rig.pair import CONTROL, End, connect, need_ring_bytes, outcome, run
from scenarios.mapped_refill import held_hand_back

PIDFD_GETFD, TCP_REPAIR_QUEUE, NO_QUEUE = 438, 20, 0


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    client("c.send(b'request')"), need_ring_bytes(server)
    copy = socket.socket(fileno=ctypes.CDLL(None).syscall(PIDFD_GETFD, os.pidfd_open(server.p.pid), server("c.fileno()"), 0))

    def select_queue():
        return outcome(lambda: copy.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR_QUEUE, NO_QUEUE))

    with held_hand_back(server):
        came = CONTROL or select_queue()
    print("the option gave", came := select_queue() if CONTROL else came)
    return came != "EPERM"


run(main)
