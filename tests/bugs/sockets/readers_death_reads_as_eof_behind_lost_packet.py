#!/usr/bin/python3
# Status: fixed
"""A server is killed with a request unread, while its client's link loses what the client sends. The client's read must
fail with ECONNRESET. The server has once forked a helper, which is long gone.

In `control` it has never forked.
"""

import time

from rig.commands import run as run_command
from rig.lab import in_vm
from rig.pair import CONTROL, End, connect, has_ring_bytes, need_ring_bytes, run
from rig.verdict import NotSetUp


def tc(words):
    run_command(*in_vm("vm0", plain=True), "tc", "qdisc", *words.split())


def warm_one_way(client, server):
    """A server that has written to a ring would die with a reset in any case."""
    for _ in range(300):
        client("c.send(b'x')")
        is_on_rings = has_ring_bytes(server)
        server("c.recv(1)")
        if is_on_rings:
            return
        time.sleep(0.02)
    raise NotSetUp("the connection did not reach rings")


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server, rounds=0)
    warm_one_way(client, server)
    CONTROL or server("os.fork() or os._exit(0), os.wait()")
    client("c.send(bytes(100))")
    tc("add dev eth0 root pfifo limit 0")
    client.tell("c.recv(99)"), time.sleep(0.05)
    need_ring_bytes(server)
    server.kill()
    client.is_silent(1)
    tc("del dev eth0 root")
    print("expected: ECONNRESET\ncame:    ", came := client.hear())
    return came != "ECONNRESET"


run(main)
