#!/usr/bin/python3
# Status: fixed
"""A socket that went through exec while the agent was frozen stays open after its last holder has gone.

A server with 1,000 unread ring bytes executes its next program, which reads them, answers and exits. Its peer waits for
the answer, and must then get the end of file, whatever requests lie in the agent's queue. In the control the server
does the work without an exec.
"""

import os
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


def client(host):
    s = connected(host)
    s.sendall(b"A" * 1000)
    wait_to_be_told()
    print("read", read_to_end(s.fileno(), 8))


def answer(descriptor):
    os.write(descriptor, b"B" * len(os.read(descriptor, 2000)))


def server(executes):
    s = accepted()
    time.sleep(0.2)
    print("unread", in_ring(s))
    wait_to_be_told()
    if executes:
        s.set_inheritable(True)
        os.execv(sys.executable, role_command(answer, s.fileno()))
    answer(s.fileno())


def case():
    expect(reader := start(0, server, not CONTROL), "listening")
    writer = start(1, client, address(0))
    need_ring(expect(reader, "unread"))
    lab("pause", "host0")
    tell(reader), tell(writer)
    reader.wait(15)
    came = expect(writer, "read")
    lab("resume", "host0")
    return verdict("1000 B, then EOF", came)


run(case)
