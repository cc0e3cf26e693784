#!/usr/bin/python3
# Status: fixed
"""A server sends its last words and is killed. Its client forks and closes its own copy, and so moves the words into the kernel's
socket. It is killed there, one system call later in each round. The child must read the words or an error, and never a clean end
without them.

In `control` the client is killed after its close.
"""

import itertools
import json
import os

import tracing
from rig.commands import until
from rig.pair import CONTROL, End, connect, need_ring_bytes, outcome, run

GETPPID, GETPGRP = 110, 111


def fork_reader(c, order):
    if os.fork() == 0:
        open(order).read()
        print(json.dumps(outcome(lambda: c.recv(100))), flush=True), os._exit(0)


def childs_read(stops):
    """Also returns the call at which the client was killed."""
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    server("c.send(b'last words')"), need_ring_bytes(client), server.kill()
    until(lambda: " 01 " not in open(f"/proc/{client.p.pid}/net/tcp").read(), 20, "the connection's end")
    os.mkfifo(order := os.path.abspath(f"order{stops}"))
    client(f"fork_reader(c, {order!r})")
    tracing.seize(client.p.pid), client.tell("os.getpgrp(), c.close(), os.getppid()")
    seen = []
    tracing.run_to_call(client.p.pid, lambda call, *_: call == GETPGRP)
    tracing.run_to_call(client.p.pid, lambda call, *_: seen.append(call) or call == GETPPID or len(seen) > stops)
    client.kill(), open(order, "w").close()
    return client.hear(), seen[-1]


def main():
    ends = []
    for stops in itertools.count(10_000 if CONTROL else 0, 2):
        ends.append(childs_read(stops))
        if ends[-1][1] == GETPPID:
            break
    print("the child's read, and the call of the kill:", ends)
    return any(came == "EOF" for came, _ in ends)


run(main)
