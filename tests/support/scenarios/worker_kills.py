"""Kills a worker in the middle of recalls."""

import os
import socket

from rig.commands import until
from rig.lab import status
from rig.pair import End, connect, need_ring_bytes, outcome
from scenarios.held_recall import HeldRecall

BEFORE_THE_SEND, AFTER_THE_SEND = "sendmsg:signal=KILL", "setsockopt:signal=KILL"


def state_folder():
    return f"/run/nearwire/labs/{os.environ['NEARWIRE_LAB']}/hosts/host0"


def pass_and_read(c):
    mine, theirs = socket.socketpair()
    socket.send_fds(mine, [b"x"], [c.fileno()])
    passed = socket.socket(fileno=socket.recv_fds(theirs, 1, 1)[1][0])
    passed.settimeout(15)
    return outcome(lambda: passed.recv(100).decode())


def does_a_kill_cost_a_connection():
    """The script imports `pass_and_read`, for the lines that are run."""
    came = []
    for kills, fault in enumerate((BEFORE_THE_SEND, AFTER_THE_SEND), 1):
        reader, writer = End("vm0"), End("vm1")
        connect(reader, writer)
        recall = HeldRecall(writer, fault)
        writer("c.send(b'answer')"), need_ring_bytes(reader)
        reader.tell("pass_and_read(c)"), recall.await_send()
        came.append(reader.hear())
        writer("c.send(b'more')\nc.close()")
        came.append(reader("c.settimeout(15)\nc.makefile().read()"))
        until(lambda: status()["restarts"] == kills, 20, "the worker's successor")
    print("the reads gave", came)
    return came != ["answer", "more"] * 2
