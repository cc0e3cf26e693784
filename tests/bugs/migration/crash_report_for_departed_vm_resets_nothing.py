#!/usr/bin/python3
# Status: fixed
# Needs: quiet
"""A VM departs and is frozen for its migration, which fails for good. The orchestrator reports that with
`vm remove --crashed`. A departed VM is not silenced, and its kernel still answers the keepalives, so the
partner's blocked read gets no error.

`control`: the VM had not departed.
"""

import signal

from rig.hosts import CONTROL, Host, Vm, in_time, need, now, run, told


def case():
    one = Host(1, peers=())
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2', 50, on_rings=True)") == "ok", "the connection does not work")
    client("block('c')")
    if not CONTROL:
        one.nw("vm depart server")
    server.program.send_signal(signal.SIGSTOP)
    one.nw("vm remove server --crashed")
    reported = now()
    end = client("outcome('c', 10)")
    print("expected: ECONNRESET within 2 s; came:", told(end, reported))
    return in_time(end, reported)


run(case)
