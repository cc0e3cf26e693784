#!/usr/bin/python3
# Status: fixed
"""While the agent is frozen, a server reads everything, answers, and exits without calling close. Half a
second later its client sends a QUIT (or a TLS close_notify), reads the answer, and gets ECONNRESET in place
of the end of file. Nobody has forked or migrated.

On TCP the FIN came first, so the stream is whole and only later writes fail.

Control: the agent runs.
"""

import os
import time

from rig.ends import SIDE, attempt, meet, outside, run


def server(s, trigger):
    s.send(b"whole answer")
    if trigger:
        outside("lab", "pause", "host0")
    meet()
    os._exit(0)


def client(s, trigger):
    meet()
    SIDE.recv(1)  # until the server has exited
    time.sleep(0.5)
    said = f"send {attempt(s.send, b'QUIT')}, recv {attempt(s.recv, 100)}, recv {attempt(s.recv, 100)}"
    outside("lab", "resume", "host0")
    return said


def is_right(said):
    return said == "send 4, recv b'whole answer', recv b''"


run(is_right)
