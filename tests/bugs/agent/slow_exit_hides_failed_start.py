#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""The first worker fails, and cannot be reaped at once. The supervisor takes it for a killed one, and starts workers for
ever where it should end with an error. Here a tracer holds the dead worker, as a thread that is stuck in the kernel would.

`control` has no tracer.
"""

import ctypes
from pathlib import Path

from rig.namespaces import CONTROL, main, sh, until

PTRACE_SEIZE = 0x4206


def case(rig):
    host = rig.host()
    (host.state / "totals").mkdir(parents=True)  # No worker can read that.
    sh("mkfifo", host.state / "state.json")  # The first one waits here before it tries.
    host.launch()
    children = Path(f"/proc/{host.agent.pid}/task/{host.agent.pid}/children")
    worker = int(until(children.read_text, 60, "the worker"))
    with open(host.state / "state.json", "w"):
        assert CONTROL or ctypes.CDLL(None).ptrace(PTRACE_SEIZE, worker, None, None) == 0
        (host.state / "state.json").unlink()
    until(lambda: host.agent.process.poll() is not None or host.events("worker_ended"), 60, "the worker's end")
    print("expected: the agent ends with 1\ncame:    ", host.agent.process.poll(), host.events("worker_ended")[:1])
    return host.agent.process.poll() == 1


main(case)
