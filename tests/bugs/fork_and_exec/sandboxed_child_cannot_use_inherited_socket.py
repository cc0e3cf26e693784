#!/usr/bin/python3
# Status: fixed
"""A server clones a child into new network and PID namespaces, where it can reach neither the agent nor its parent. The server goes
on talking, and then lets the child answer. Once the child has ended, the connection must come back to rings.

In `control` the child has no new network namespace.
"""

import ctypes
import json
import os
import signal

from rig.pair import CONTROL, End, connect, outcome, run, warm, warm_onto_rings

CLONE, NEW_NET, NEW_PID = 56, 0x40000000, 0x20000000


def start_sandbox(c, flags):
    """Returns a function that has the child answer, and gives the outcome."""
    (wait, go), (source, sink) = os.pipe(), os.pipe()
    if ctypes.PyDLL(None).syscall(CLONE, ctypes.c_long(flags | signal.SIGCHLD), None, None, None, None) == 0:
        os.read(wait, 1), os.write(sink, json.dumps(outcome(lambda: c.send(b"answer"))).encode()), os._exit(0)
    return lambda: (os.write(go, b"x"), os.wait(), json.loads(os.read(source, 100)))[2]


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    server(f"sandbox = start_sandbox(c, {NEW_PID | NEW_NET * (not CONTROL)})\n0")
    warm(client, server, 2000)
    server.tell("sandbox()")
    print("the child's write gave", sent := "no result" if server.is_silent(20) else server.hear())
    if sent != 6 or client("c.recv(6)") != 6:
        return True
    for _ in range(10):  # Offers that were in vain have put the next one off.
        warm(client, server, 500)
    warm_onto_rings(client, server)
    return False


run(main)
