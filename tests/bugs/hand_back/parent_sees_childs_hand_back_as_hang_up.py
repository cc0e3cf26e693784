#!/usr/bin/python3
# Status: fixed
"""A busy server forks, and its connection returns to rings beside the idle child. With ring bytes unread, the child
executes a command, so the agent takes the socket apart for a hand-back. The server's poll asks the kernel just then,
and loses its core until the hand-back is over. It must not report what the kernel said.

strace holds the agent for a moment with the socket disconnected. In `control` the poll begins after the hand-back.
"""

import os
import select
import subprocess
from pathlib import Path

import tracing
from rig.commands import spawn, until
from rig.lab import status
from rig.pair import CONTROL, PLAIN, End, connect, need_ring_bytes, run, warm, warm_onto_rings
from rig.verdict import need

POLL = 7


def fork_launcher():
    """Returns the child, and a descriptor by which to have it execute a command."""
    told, tell = os.pipe()
    if (child := os.fork()) == 0:
        os.close(tell)
        os.read(told, 1)
        os.execve("/bin/true", ["true"], {})
    return child, tell


def slow_agent():
    words = ["timeout", "20", "strace", "-f", "-etrace=connect", "-einject=connect:delay_exit=300ms"]
    tracer = spawn(*words, f"-p{status()['worker_pid']}", stderr=subprocess.STDOUT)
    need(b"attached" in tracer.stdout.readline(), "cannot trace the agent")
    return tracer


def await_end(child):
    until(lambda: ") Z" in Path(f"/proc/{child}/stat").read_text(), 15, "the command's end")


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    warm(server, client, 2000)
    child, tell = server("c.set_inheritable(True)\nfork_launcher()")
    warm_onto_rings(server, client)
    client("c.send(b'request')")
    need_ring_bytes(server)
    server("waits = select.poll(); waits.register(c, select.POLLIN)\n0")
    tracer = None if PLAIN or CONTROL else slow_agent()
    server(f"os.write({tell}, b'!')")
    need(any(b"AF_UNSPEC" in line for line in tracer.stdout), "no hand-back") if tracer else await_end(child)
    tracing.seize(server.p.pid)
    server.tell("waits.poll(0)[0][1]")
    for _ in ("entry", "exit"):
        tracing.run_to_call(server.p.pid, lambda call, *arguments: call == POLL)
    tracer and tracer.terminate()
    await_end(child)
    tracing.let_go(server.p.pid)
    events = server.hear()
    print(f"poll gave {events:#x}, and the next read {server('c.recv(100)')}")
    return events != select.POLLIN


run(main)
