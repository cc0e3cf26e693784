#!/usr/bin/python3
# Status: fixed
"""The peer gets a clean EOF although its bytes were never read.

A server with 1,000 unread ring bytes forks an idle child, and is killed. The client executes its next
program. The child is then killed too. TCP gives the client ECONNRESET; here it reads a clean EOF. Part 1
needs no fault of the agent: the child has only moved the socket to another descriptor. In part 2 the child
does nothing, and the server is killed while the agent is being replaced. In the control the child leaves
the descriptor alone and the agent runs.
"""

import os
import signal
import sys
import time

from rig.roles import (
    CONTROL,
    accepted,
    address,
    connected,
    expect,
    in_ring,
    lab,
    need_ring,
    read_to_end,
    role_command,
    run,
    start,
    tell,
    verdict,
    wait_to_be_told,
)


def successor(descriptor):
    print("started")
    print("read", read_to_end(descriptor, 10))


def client(host, port):
    s = connected(host, port)
    s.sendall(b"A" * 1000)
    wait_to_be_told()
    s.set_inheritable(True)
    os.execv(sys.executable, role_command(successor, s.fileno()))


def server(port, moves):
    s = accepted(port)
    time.sleep(0.2)
    print("unread", in_ring(s))
    if os.fork() == 0:
        if moves:
            os.dup2(s.fileno(), 20), s.close()
        print("child", os.getpid())
    time.sleep(60)


def part(port, moves, freezes):
    expect(reader := start(0, server, port, moves), "listening")
    writer = start(1, client, address(0), port)
    need_ring(expect(reader, "unread"))
    child = int(expect(reader, "child"))
    if freezes:
        lab("pause", "host0")
    reader.kill(), reader.wait(), time.sleep(0.3)
    if freezes:
        lab("kill-agent", "host0"), lab("resume", "host0"), time.sleep(1)
    tell(writer)
    expect(writer, "started")
    os.kill(child, signal.SIGKILL)
    return verdict("nothing, then ECONNRESET", expect(writer, "read"))


run(lambda: part(7000, not CONTROL, False) | part(7001, False, not CONTROL))
