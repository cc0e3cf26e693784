#!/usr/bin/python3
# Status: fixed
"""A server sends its last words and is killed. Its client asks for SO_ERROR, or writes until that fails. The kernel's socket
has then lost its reset. A forked child, or a splice, must still get the words or an error, and never a clean end without them.

In `control` the client does neither.
"""

import json
import os

from rig.commands import until
from rig.pair import CONTROL, End, connect, need_ring_bytes, outcome, run

STEPS = {
    "SO_ERROR": "c.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)",
    "one write": "outcome(lambda: c.send(b'x'))",
    "two writes": "[outcome(lambda: c.send(b'x')) for _ in range(2)]",
}


def by_child(c):
    out, into = os.pipe()
    if os.fork() == 0:
        os.write(into, json.dumps(outcome(lambda: c.recv(100))).encode()), os._exit(0)
    return json.loads(os.read(out, 100))


def by_splice(c):
    return outcome(lambda: os.splice(c.fileno(), os.pipe()[1], 100) or "EOF")


def first_read(step, reader):
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    server("c.send(b'last words')")
    need_ring_bytes(client)
    server.kill()
    until(lambda: " 01 " not in open(f"/proc/{client.p.pid}/net/tcp").read(), 20, "the connection's end")
    CONTROL or client(STEPS[step])
    came = client(f"{reader}(c)")
    print(f"after {step}, a read {reader} gives {came}")
    client.kill()
    return came


run(lambda: "EOF" in [first_read(step, reader) for step in STEPS for reader in ("by_child", "by_splice")])
