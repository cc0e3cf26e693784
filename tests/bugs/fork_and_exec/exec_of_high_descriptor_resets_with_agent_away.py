#!/usr/bin/python3
# Status: fixed
"""A program executes a reader with ring bytes unread at descriptor 1500, while the agent is frozen.
The writer waits for an answer. `idle_writers_bytes_wait_for_agent` has one that does not.

Control: the descriptor is 1000.
"""

from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, run

NUMBER = 1000 if CONTROL else 1500
READER = f"""
import json, os
try:
    print(json.dumps(os.read({NUMBER}, 100).decode()))
except OSError as error:
    print(json.dumps(error.strerror))
"""


def main():
    writer, holder = End("vm0"), End("vm1")
    connect(writer, holder)
    holder(f"old, c = c, socket.socket(fileno=os.dup2(c.fileno(), {NUMBER}))\nold.close()")
    writer("c.send(b'unread')")
    need_ring_bytes(holder)
    nw("lab", "pause", "host0")
    writer("background(lambda: c.recv(1))\n0")
    came = holder(f"os.execv(sys.executable, [sys.executable, '-c', {READER!r}])")
    nw("lab", "resume", "host0")
    print(f"expected: unread\ncame:     {came}")
    return came != "unread"


run(main)
