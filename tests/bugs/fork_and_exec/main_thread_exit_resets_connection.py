#!/usr/bin/python3
# Status: fixed
"""Once a reader's main thread has called pthread_exit, a migration or the peer's system() resets the
connection.

The agent is up throughout. A server's main thread ends, as POSIX allows, while another thread serves a
connection on rings with 1,000 bytes unread. Part 1: the server's VM migrates; the server reads all, answers
and closes cleanly; the client gets ECONNRESET in place of EOF. Part 2: the client calls system("true"),
which stalls for 5 s and resets the connection, so the answer is lost. In the control the main thread stays.
"""

import ctypes

from scenarios.main_thread import case, serve_on_another_thread
from rig.roles import run


def server(port, control):
    serve_on_another_thread(port)
    if not control:
        ctypes.CDLL(None).pthread_exit(0)


run(lambda: case(server), hosts=2)
