#!/usr/bin/python3
# Status: fixed
"""A busy server forks, and goes on using its two connections, which return to rings beside the idle child. The
server then waits for the child. One of the client's threads blocks in recv, and one in select. The child
writes an answer for the first, which must wake though the other may hear of the bytes before it.

In `control` the parent writes the answer.
"""

import os
import time

from rig.commands import nw
from rig.pair import CONTROL, End, connect, run, warm, warm_onto_rings

ROUNDS = 6


def fork_writer(c):
    """Returns a descriptor by which to have the child write."""
    told, tell = os.pipe()
    if os.fork() == 0:
        os.close(tell)
        if os.read(told, 1):
            c.send(b"answer")
        os._exit(0)
    return tell


def one_round():
    server, client = End("vm0"), End("vm1")
    for name in ("other", "first"):
        connect(server, client)
        warm(server, client, 1000)
        server(f"{name} = c\n0"), client(f"{name} = c\n0")
    server("tell = fork_writer(first)\n0")
    for name in ("other", "first"):
        server(f"c = {name}\n0"), client(f"c = {name}\n0")
        warm_onto_rings(server, client)
    client("polled = background(lambda: select.select([other, os.pipe()[0]], [], []))\n0")
    client("answer = background(lambda: first.recv(100))\n0")
    time.sleep(0.2)
    server("first.send(b'answer')" if CONTROL else "os.write(tell, b'!'); os.wait()\n0")
    result = client("answer(10)")
    print("the client's recv gave", result)
    if result != 6:
        print(nw("lab", "exec", "--plain", "vm1", "--", "ss", "-tn"))
    server.kill(), client.kill()
    return result != 6


run(lambda: any(one_round() for _ in range(ROUNDS)))
