#!/usr/bin/python3
# Status: fixed
"""A server has unread ring bytes. One thread shuts the socket down for writing, and loses its core just before that
system call. No bytes are saved yet, so it has no turn and has passed no gate. Another thread starts a command that
inherits the socket. The call lands after the agent has taken its image of the socket, and the rebuilding undoes it.

strace holds the agent for a moment before it disconnects the socket. In `control` the shutdown ends first.
"""

import os
import select
import subprocess
import time

import tracing
from rig.commands import spawn
from rig.lab import status
from rig.pair import CONTROL, PLAIN, End, connect, need_ring_bytes, run
from rig.verdict import need

SHUTDOWN = 48


def slow_agent():
    words = ["timeout", "20", "strace", "-f", "-etrace=connect", "-einject=connect:delay_enter=300ms"]
    tracer = spawn(*words, f"-p{status()['worker_pid']}", stderr=subprocess.STDOUT)
    need(b"attached" in tracer.stdout.readline(), "cannot trace the agent")
    return tracer


def await_disconnect(tracer, seconds):
    said, end = b"", time.monotonic() + seconds
    while b"AF_UNSPEC" not in said and time.monotonic() < end:
        said += os.read(tracer.stdout.fileno(), 4096) if select.select([tracer.stdout], [], [], 0.1)[0] else b""


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    client("c.send(b'request')")
    need_ring_bytes(server)
    tell = server("told, tell = os.pipe()\ntell")
    server("command = background(lambda: os.read(told, 1) and subprocess.call(['/bin/true'], stdin=c, env={}))\n0")
    tracing.seize(server.p.pid)
    server.tell("c.shutdown(socket.SHUT_WR)")
    tracing.run_to_call(server.p.pid, lambda call, *arguments: call == SHUTDOWN)
    if CONTROL:
        tracing.let_go(server.p.pid), server.is_silent(15)
    tracer = None if PLAIN else slow_agent()
    with open(f"/proc/{server.p.pid}/fd/{tell}", "w") as thread:
        thread.write("!")
    await_disconnect(tracer, 3) if tracer else time.sleep(0.1)
    tracing.let_go(server.p.pid)
    result = server.hear()
    tracer and tracer.terminate()
    server("command(15)")
    end = client("background(lambda: c.recv(100))(10)")
    print(f"shutdown gave {result or 0}, and the client's read {end}")
    return (result, end) != (None, "EOF")


run(main)
