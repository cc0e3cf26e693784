#!/usr/bin/python3
# Status: fixed
"""A client has the usual two threads: one waits in recv from the start, and the other uploads. The server
is killed (or exits) with part of the upload unread. The client's recv gives a clean end of file, and no
call ever fails, so the loss is silent. TCP gives ECONNRESET. No fault is needed but the server's death.

Control: the reader thread starts once the connection is on rings.
"""

import os
import socket
import sys
import threading
import time

from rig.ends import SIDE, attempt, meet, run
from rig.warming import rounds_onto_rings


RESULT = []


def start_reader(s):
    threading.Thread(target=lambda: RESULT.append(attempt(s.recv, 100)), daemon=True).start()
    time.sleep(0.1)


def warm(s, is_client):
    if is_client and sys.argv[6] == "1":
        start_reader(s)
    for _ in rounds_onto_rings(s, 300) if is_client else range(300):
        (s.sendall(b"x" * 100), time.sleep(0.001)) if is_client else s.recv(100, socket.MSG_WAITALL)


def server(s, trigger):
    meet()
    os._exit(0)


def client(s, trigger):
    if not trigger:
        start_reader(s)
    s.sendall(b"the last record")
    time.sleep(0.05)
    meet()
    SIDE.recv(1)  # until the server has exited
    time.sleep(0.5)
    return f"recv: {RESULT}, close: {attempt(s.close)}"


def is_right(said):
    return said == "recv: ['ECONNRESET'], close: None"


run(is_right)
