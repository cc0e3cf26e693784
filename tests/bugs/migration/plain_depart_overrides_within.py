#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""A VM has departed, and is then dumped with `--within 3` and never restored. Its partner must not wait for 15 minutes.
The agent knows CRIU by its name, so a tracer of that name stands for it.

`control` leaves the plain departure out.
"""

import ctypes
import time
from pathlib import Path

from rig.hosts import CONTROL, Host, Vm, need, run, told

PTRACE_SEIZE = 0x4206


def case():
    one, two = Host(1), Host(2)
    db, client = Vm("db", one, "10.0.0.2").add(), Vm("client", two, "10.0.0.1").add()
    db("serve()")
    need(client("dial('c', '10.0.0.2', 5)") == "ok", "no connection")
    client("block('c')")
    if not CONTROL:
        one.nw("vm depart db --to host2")
    one.nw("vm depart db --images /run/images --within 3")
    Path("/proc/self/comm").write_text("criu")
    need(ctypes.CDLL(None).ptrace(PTRACE_SEIZE, db.process.pid, None, None) == 0, "no tracing")
    time.sleep(0.5)
    dumped = db.crash()
    end = client("outcome('c', 20)")
    print("expected: an error after about 4 s; came:", told(end, dumped))
    return bool(end) and end[0] == "ECONNRESET"


run(case)
