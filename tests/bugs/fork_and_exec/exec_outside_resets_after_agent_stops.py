#!/usr/bin/python3
# Status: fixed
"""After an orderly stop of the agent, exec of a program outside Nearwire reset the connection.

The reader has 1,000 unread ring bytes when the agent gets SIGINT. A second later it executes a program
with an empty environment, which must read them. The control leaves the agent running.
"""

import os
import signal
import sys
import time

from scenarios.parts import half_closing_client
from rig.roles import (
    CONTROL,
    accepted,
    address,
    agent_pid,
    expect,
    in_ring,
    need_ring,
    read_to_end,
    role_command,
    run,
    start,
    tell,
    verdict,
    wait_to_be_told,
)


def successor(descriptor, began):
    print(f"took {time.time() - began:.1f} s")
    print("read", read_to_end(descriptor))


def server():
    s = accepted()
    time.sleep(0.2)
    print("unread", max(in_ring(s), 0))
    wait_to_be_told()
    s.set_inheritable(True)
    os.execve(sys.executable, role_command(successor, s.fileno(), time.time()), {})


def case():
    expect(reader := start(0, server), "listening")
    start(1, half_closing_client, address(0))
    need_ring(expect(reader, "unread"))
    CONTROL or os.kill(agent_pid(), signal.SIGINT)
    time.sleep(1)
    tell(reader)
    print("exec took", expect(reader, "took"))
    return verdict("1000 A, then EOF", expect(reader, "read"))


run(case)
