#!/usr/bin/python3
# Status: fixed
"""A busy server forks, and its connection stays on rings beside the idle child. With ring bytes unread, the child
executes a command, so the agent recalls them. The server polls just then, and loses its core after its question to the kernel
until the recall is over. It must report the bytes, and nothing else.

strace holds the agent for a moment before it sends. In `control` the poll begins after the recall.
"""

import os
import select
from pathlib import Path

import tracing
from rig.commands import until
from rig.pair import CONTROL, PLAIN, End, connect, need_ring_bytes, run, warm, warm_onto_rings
from scenarios.held_recall import HeldRecall

POLL, PPOLL = 7, 271


def fork_launcher():
    """Returns the child, and a descriptor by which to have it execute a command."""
    told, tell = os.pipe()
    if (child := os.fork()) == 0:
        os.close(tell)
        os.read(told, 1)
        os.execve("/bin/true", ["true"], {})
    return child, tell


def await_end(child):
    until(lambda: ") Z" in Path(f"/proc/{child}/stat").read_text(), 15, "the command's end")


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    warm(server, client, 2000)
    child, tell = server("c.set_inheritable(True)\nfork_launcher()")
    warm_onto_rings(server, client)
    recall = None if PLAIN or CONTROL else HeldRecall(client)
    client("c.send(b'request')")
    need_ring_bytes(server)
    server("waits = select.poll(); waits.register(c, select.POLLIN)\n0")
    server(f"os.write({tell}, b'!')")
    recall.await_send() if recall else await_end(child)
    tracing.seize(server.p.pid)
    server.tell("waits.poll(0)[0][1]")
    for _ in ("entry", "exit"):
        tracing.run_to_call(server.p.pid, lambda call, *arguments: call in (POLL, PPOLL))
    recall and recall.end()
    await_end(child)
    tracing.let_go(server.p.pid)
    events = server.hear()
    print(f"poll gave {events:#x}, and the next read {server('c.recv(100)')}")
    return events != select.POLLIN


run(main)
