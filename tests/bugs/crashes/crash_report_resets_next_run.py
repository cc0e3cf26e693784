#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A VM crashes while its agent is stopped, and its next run starts in the same namespace. The orchestrator's
`vm remove --crashed` and `vm add` get through once the agent is back. The agent has spared the next run's sockets by
their processes' ages, but the report of the crash then resets every socket in the namespace.

`control`: the agent is not stopped. The commands come just as late.
"""

import subprocess
import sys
import time

from rig.hosts import CONTROL, GUEST, NW, Host, Vm, inside, need, run


def case():
    one = Host(1, peers=())
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    time.sleep(1)
    if not CONTROL:
        one.stop()
    server.program.kill(), server.process.kill(), server.program.wait(), server.process.wait()
    time.sleep(2)
    server.new_process()
    server.program = subprocess.Popen(
        [*inside(server.ns), NW, "run", "--", sys.executable, "-c", GUEST],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    server("serve()")
    need(client("[dial(k, '10.0.0.2') for k in range(5)]") == ["ok"] * 5, "no connections to the next run")
    if not CONTROL:
        one.start()
    time.sleep(2)
    need(client("[talk(k) for k in range(5)]") == ["ok"] * 5, "they did not survive the agent's start")
    one.nw("vm remove server --crashed")
    server.add()
    time.sleep(2)
    got = client("[talk(k) for k in range(5)]")
    print(f"expected: 5 connections to the next run work; came: {got}")
    return got == ["ok"] * 5


run(case)
