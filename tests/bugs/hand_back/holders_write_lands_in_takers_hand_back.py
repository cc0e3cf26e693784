#!/usr/bin/python3
# Status: fixed
"""A server has unread ring bytes when it makes a write that goes over TCP, as a spill does, and it loses its core just
before that system call. Another process takes the socket with pidfd_getfd, and starts a command that inherits it.
So the agent recalls those bytes. Both streams must be whole.

strace holds the agent for a moment before it sends. In `control` the agent is not held up.
"""

import ctypes
import os
import subprocess
import time

import tracing
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import need
from scenarios.held_recall import HeldRecall
from scenarios.taking import GET_DESCRIPTOR

SENDTO = 44


def take_for_command(pid, number):
    """The call gives EBUSY if the holder stands still for seconds."""
    while (taken := ctypes.CDLL(None).syscall(GET_DESCRIPTOR, os.pidfd_open(pid), number, 0)) < 0:
        time.sleep(0.1)
    return subprocess.run(["/bin/true"], stdin=taken, env={}).returncode


def main():
    server, client, taker = End("vm0"), End("vm1"), End("vm0")
    connect(server, client)
    taker("0")
    recall = None if CONTROL else HeldRecall(client)
    client("c.send(b'request')")
    need_ring_bytes(server)
    number = server("c.send(b'one '); peer = c.getpeername()\nc.fileno()")
    first = client("c.recv(4).decode()")
    tracing.seize(server.p.pid)
    server.tell("c.sendto(b'two ', peer)")  # with an address, it goes over TCP
    tracing.run_to_call(server.p.pid, lambda call, *arguments: call == SENDTO and arguments[2] == 4)
    taker.tell(f"take_for_command({server.p.pid}, {number})")
    recall and recall.await_send()
    tracing.let_go(server.p.pid)
    written = server.hear()
    recall and recall.end()
    need(taker.hear() == 0, "the command failed")
    server("c.send(b'three')"), server("c.shutdown(socket.SHUT_WR)"), client("c.shutdown(socket.SHUT_WR)")
    read = "c.settimeout(15)\nc.makefile().read()"
    results = written, first + client(read), server(read)
    print("the write gave %r, the client read %r, and the server read %r" % results)
    return results != (4, "one two three", "request")


run(main)
