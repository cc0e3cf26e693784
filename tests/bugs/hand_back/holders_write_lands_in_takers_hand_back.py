#!/usr/bin/python3
# Status: fixed
"""A server has unread ring bytes when it makes a write that goes over TCP, as a spill does, and it loses its core just
before that system call. Another process takes the socket with pidfd_getfd, and starts a command that inherits it.
So the agent takes the socket apart for a hand-back. That must wait for the write, which would otherwise succeed on
a socket in repair mode, and never reach the client.

strace holds the agent for a moment with the socket in repair mode. In `control` the write is not held up.
"""

import ctypes
import os
import subprocess
import time

import tracing
from rig.commands import hear, spawn
from rig.lab import status
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import need
from scenarios.taking import GET_DESCRIPTOR

SENDTO = 44


def take_for_command(pid, number):
    """The call gives EBUSY if the holder stands still for seconds."""
    while (taken := ctypes.CDLL(None).syscall(GET_DESCRIPTOR, os.pidfd_open(pid), number, 0)) < 0:
        time.sleep(0.1)
    return subprocess.run(["/bin/true"], stdin=taken, env={}).returncode


def slow_agent():
    """The agent refills a queue with sendto."""
    words = ["timeout", "20", "strace", "-f", "-etrace=sendto", "-einject=sendto:delay_exit=300ms", f"-p{status()['worker_pid']}"]
    tracer = spawn(*words, stderr=subprocess.STDOUT)
    need(b"attached" in tracer.stdout.readline(), "cannot trace the agent")
    return tracer


def main():
    server, client, taker = End("vm0"), End("vm1"), End("vm0")
    connect(server, client)
    client("c.send(b'request')")
    need_ring_bytes(server)
    number = server("c.send(b'one '); peer = c.getpeername()\nc.fileno()")
    first = client("c.recv(4).decode()")
    taker("0")
    tracing.seize(server.p.pid)
    server.tell("c.sendto(b'two ', peer)")  # with an address, it goes over TCP
    tracing.run_to_call(server.p.pid, lambda call, *arguments: call == SENDTO and arguments[2] == 4)
    tracer = None if CONTROL else slow_agent()
    taker.tell(f"take_for_command({server.p.pid}, {number})")
    end = time.monotonic() + 2  # for a refill that must not come
    while tracer and time.monotonic() < end and '"request"' not in hear(tracer, 0.1):
        pass
    tracing.let_go(server.p.pid)
    written = server.hear()
    tracer and tracer.terminate()
    need(taker.hear() == 0, "the command failed")
    server("c.send(b'three')"), server("c.shutdown(socket.SHUT_WR)"), client("c.shutdown(socket.SHUT_WR)")
    read = "c.settimeout(15)\nc.makefile().read()"
    results = written, first + client(read), server(read)
    print("the write gave %r, the client read %r, and the server read %r" % results)
    return results != (4, "one two three", "request")


run(main)
