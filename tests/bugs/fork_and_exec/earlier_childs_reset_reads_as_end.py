#!/usr/bin/python3
# Status: fixed
"""A server forks before its connection takes a slot. With no agent it writes the head of an answer and is killed, and
the child resets the connection. The client must not read the head and then a clean end.
"""

import os
import signal

from rig.lab import status
from rig.pair import End, connect, need_ring_bytes, run, warm_onto_rings

FORK = """parent = os.getpid()
if os.fork() == 0:
    while os.getppid() == parent: time.sleep(0.01)
    print(json.dumps(outcome(lambda: c.send(b'body'))), flush=True), os._exit(0)
0"""


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server, rounds=0)
    server(FORK)
    warm_onto_rings(client, server)
    agent = status()
    for blow in signal.SIGSTOP, signal.SIGKILL:
        os.kill(agent["worker_pid"], blow), os.kill(agent["pid"], blow)
    server("c.send(b'head')")
    need_ring_bytes(client)
    server.kill()
    came = [server.hear(), client("c.recv(4)"), client("c.recv(4)")]
    print("expected: the child's error, 4 and ECONNRESET\ncame:    ", came)
    return came[1:] != [4, "ECONNRESET"]


run(main)
