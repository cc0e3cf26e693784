#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""A VM without --pid crashes and its namespace is deleted. The agent is reloaded (or its worker dies)
before the orchestrator's `vm remove --crashed`. That command then succeeds and does nothing, and the
partners never get an error.

`control`: no reload.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, now, run, sh, told


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(pid=False), Vm("server", two, "10.0.0.2").add(
        pid=False
    )
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')")
    time.sleep(1)
    server.crash(), server.forget_sockets()
    sh(f"ip netns del {server.ns}")
    if not CONTROL:
        two.nw("agent reload")
    print("vm remove --crashed succeeded, and said:", repr(two.nw("vm remove server --crashed")))
    reported = now()
    end = client("outcome('c', 15)")
    print("expected: ECONNRESET within 2 s of the report; came:", told(end, reported))
    return in_time(end, reported)


run(case)
