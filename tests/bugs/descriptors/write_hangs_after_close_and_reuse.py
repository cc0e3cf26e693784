#!/usr/bin/python3
# Status: fixed
"""A thread is blocked in a write to a slow peer. Another thread closes the descriptor, and the number is
reused (here by a pipe). On TCP the write finishes when the peer reads, and the peer gets everything and an
end of file. On rings the write never returns, and the peer waits for ever for the rest.

Control: the number is not reused.
"""

import os
import threading
import time

from rig.ends import attempt, meet, run


def client(s, trigger):
    done = []
    fd = s.fileno()
    data = bytes(32 << 20)
    threading.Thread(target=lambda: done.append(attempt(os.write, fd, data)), daemon=True).start()
    time.sleep(0.5)
    s.close()
    pipe = os.pipe() if trigger else None
    meet()
    time.sleep(3)
    return f"write: {'HANG' if not done else done[0] == len(data)}"


def server(s, trigger):
    meet()
    s.settimeout(2)
    count = 0
    while isinstance(got := attempt(s.recv, 1 << 20), bytes) and got:
        count += len(got)
    return f"peer: {'all' if count == 32 << 20 else 'part'}, then {got}"


def is_right(said):
    return said == "peer: all, then b''; write: True"


run(is_right)
