#!/usr/bin/python3
# Open: the guest looks for a set's holders only among the processes that were born after the exec.
"""A server's epoll set goes through exec to a program outside Nearwire, which passes it to an older process and ends.
That one waits on the set, and never hears of a new connection's ring bytes.

Control: the program lives on.
"""

import socket
import time

from ends import run
from heirs import client, hears_of_new_connection, outsider  # noqa: F401 (`run` finds the client here)

OLDER = """
import select, socket
loop = select.epoll.fromfd(socket.recv_fds(socket.socket(fileno={0}), 1, 1)[1][0])
print("ready", flush=True), input(), print(len(loop.poll(3)), flush=True)
"""
HEIR = """
import socket
socket.send_fds(socket.socket(fileno={0}), [b"x"], [{1}])
{2} or input()
"""


def server(s, trigger):
    def lend(loop):
        ends = [end.detach() for end in socket.socketpair()]
        older = outsider(OLDER.format(ends[0]), ends[0])
        time.sleep(0.1)
        older.heir = outsider(HEIR.format(ends[1], loop, trigger), ends[1], loop)
        if trigger:
            older.heir.wait()
        return older

    return hears_of_new_connection(s, lend)


run(lambda said: said == "events: 1")
