#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""A VM crashes while its host's agent is frozen, together with the supervisor. The partner on another host gets its
error only when that agent runs again.

`control`: the agent is not frozen.
"""

import signal
import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, told


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')")
    if not CONTROL:
        two.signal(signal.SIGSTOP)
    crashed = server.crash()
    time.sleep(3)
    two.signal(signal.SIGCONT)
    end = client("outcome('c', 10)")
    need(end is not None, "no error came at all")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
