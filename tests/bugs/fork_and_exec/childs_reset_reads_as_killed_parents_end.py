#!/usr/bin/python3
# Status: fixed
"""A server writes the head of an answer, forks a child for the rest, and is killed. The client must read the whole answer, or
an error. It must not read the head and then a clean end. That is tried with the agent at work, frozen for a while, and gone.
Only in the last case does the child reset the connection.

In `control` the parent lives.
"""

import errno
import json
import os
import signal

from rig.commands import nw
from rig.lab import status
from rig.pair import CONTROL, End, connect, need_ring_bytes, outcome, run


def fork_for_body(c, order):
    if os.fork() == 0:
        open(order).read()
        print(json.dumps(outcome(lambda: c.send(b"body"))), flush=True), os._exit(0)


def read_all(c):
    answer = b""
    try:
        while part := c.recv(100):
            answer += part
    except OSError as error:
        return [answer.decode(), errno.errorcode[error.errno]]
    return [answer.decode(), "EOF"]


def kill_agent():
    agent = status()
    for pid in agent["pid"], agent["worker_pid"]:
        os.kill(pid, signal.SIGSTOP)
    for pid in agent["worker_pid"], agent["pid"]:
        os.kill(pid, signal.SIGKILL)


def is_cut_short(agent):
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    os.mkfifo(order := os.path.abspath(f"order-{agent}"))
    agent == "frozen" and nw("lab", "pause", "host0")
    agent == "gone" and kill_agent()
    server(f"fork_for_body(c, {order!r})\nc.send(b'head')")
    need_ring_bytes(client)
    server("c.close()") if CONTROL else server.kill()
    open(order, "w").close()
    if agent == "frozen":
        server.is_silent(3), nw("lab", "resume", "host0")
    written = server.hear()
    answer, end = client("read_all(c)")
    print(f"with the agent {agent} the child's write gives {written}, and the client reads {answer!r} and {end}")
    return end == "EOF" and answer != "headbody"


run(lambda: any([is_cut_short(agent) for agent in ("running", "frozen", "gone")]))
