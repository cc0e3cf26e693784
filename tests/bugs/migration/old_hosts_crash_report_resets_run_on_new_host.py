#!/usr/bin/python3
# Status: fixed
"""A VM crashes while its agent is stopped, and is restarted in the same namespace on another host, which announces
the new run. The first agent returns, and the orchestrator clears up there with `vm remove --crashed`. That resets the
connections of the new run, although the first agent knows that it lives on the other host.

`control`: the agent is not stopped.
"""

import subprocess
import sys
import time

from rig.hosts import CONTROL, GUEST, NW, Host, Vm, inside, need, run


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", two, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    time.sleep(1)
    if not CONTROL:
        one.stop()
    server.program.kill(), server.process.kill(), server.program.wait(), server.process.wait()
    time.sleep(1)
    server.move_link(two), server.new_process(), server.add()
    server.program = subprocess.Popen(
        [*inside(server.ns), NW, "run", "--", sys.executable, "-c", GUEST],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    server("serve()")
    need(client("[dial(k, '10.0.0.2', 50, on_rings=k == 0) for k in range(5)]") == ["ok"] * 5, "no connections to the next run")
    if not CONTROL:
        one.start()
    time.sleep(4)
    need(client("[talk(k) for k in range(5)]") == ["ok"] * 5, "they did not survive the agent's start")
    one.nw("vm remove server --crashed")
    time.sleep(2)
    got = client("[talk(k) for k in range(5)]")
    print(f"expected: 5 connections to the next run work; came: {got}")
    return got == ["ok"] * 5


run(case)
