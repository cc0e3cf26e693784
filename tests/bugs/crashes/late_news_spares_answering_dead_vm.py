#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""A hung VM, whose kernel still answers, is reported with `vm remove --crashed`. A partner that keeps
writing is normally reset after 1 s. If the partner's worker restarts within that second, it is never reset.

`control`: the worker is not killed.
"""

import os
import signal
import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, now, run, told


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    time.sleep(1)
    server.program.send_signal(signal.SIGSTOP)  # the VM hangs, and its kernel goes on acknowledging
    client(
        "def beat():\n    for _ in range(400): S['c'].sendall(b'x'), time.sleep(0.05)\nbackground('c', beat)"
    )
    time.sleep(0.5)
    two.nw("vm remove server --crashed")
    reported = now()
    time.sleep(0.3)
    if not CONTROL:
        os.kill(one.worker(), signal.SIGKILL)
    end = client("outcome('c', 15)")
    print(
        "expected: ECONNRESET within 2 s of the report; came:",
        told(end, reported) if end else "nothing: writes still succeed after 15 s",
    )
    return in_time(end, reported)


run(case)
