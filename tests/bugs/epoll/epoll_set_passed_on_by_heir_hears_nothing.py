#!/usr/bin/python3
# Status: open
# Fault: A process that is passed an inherited epoll set by a program outside Nearwire hears of ring bytes there up to 2 s late.
# Harm: delay
# Rank: 92
# Why: Nothing tells who holds an epoll set.
"""A server's epoll set goes through exec to a program outside Nearwire, which passes it to another process, closes it and
lives on. The other waits on the set, and does not hear of a new connection's ring bytes until the agent recalls them.

Control: the program keeps the set.
"""

import socket

from rig.ends import run
from scenarios.heirs import client, hears_of_new_connection, outsider  # noqa: F401 (`run` finds the client here)

OLDER = """
import select, socket
loop = select.epoll.fromfd(socket.recv_fds(socket.socket(fileno={0}), 1, 1)[1][0])
print("ready", flush=True), input(), print(len(loop.poll(0)), flush=True)
"""
HEIR = """
import os, socket
socket.send_fds(socket.socket(fileno={0}), [b"x"], [{1}])
{2} and os.close({1})
print(flush=True), input()
"""


def server(s, trigger):
    def lend(loop):
        ends = [end.detach() for end in socket.socketpair()]
        older = outsider(OLDER.format(ends[0]), ends[0])
        older.heir = outsider(HEIR.format(ends[1], loop, trigger), ends[1], loop)
        older.heir.stdout.readline()
        return older

    return hears_of_new_connection(s, lend)


run(lambda said: said == "events: 1")
