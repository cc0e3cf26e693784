#!/usr/bin/python3
# Status: fixed
"""A select that is asleep on a socket fails with EBADF as soon as another thread closes that socket, and
the peer gets its FIN at once. Linux keeps the socket open under the call, which sleeps on until the peer's
bytes come and then returns normally.

Control: the other thread does not close it.
"""

import os
import select
import socket
import threading
import time

from rig.ends import attempt, run


def server(s, trigger):
    descriptor = s.detach()
    if trigger:
        threading.Timer(0.3, os.close, [descriptor]).start()
    result = attempt(select.select, [descriptor], [], [], 5)
    return f"select: {result if isinstance(result, str) else len(result[0])}"


def client(s, trigger):
    time.sleep(1)
    state = attempt(s.recv, 1, socket.MSG_DONTWAIT)
    s.send(b"x")
    return f"peer after 1 s: {'open' if state == 'EAGAIN' else 'closed'}"


def is_right(said):
    return said == "select: 1; peer after 1 s: open"


run(is_right)
