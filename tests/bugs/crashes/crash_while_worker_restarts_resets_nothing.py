#!/usr/bin/python3
# Status: fixed
# Needs: quiet
"""A VM is frozen, and its --pid process is killed just as the agent's worker is replaced. The new worker finds
the death, but silences only a VM whose end it saw. The orchestrator's `vm remove --crashed` succeeds and does
nothing, since the VM has been removed by then. Its kernel answers the keepalives, so the partner gets no error.

`control`: the worker is left alone.
"""

import os
import signal
import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, now, run, told


def case():
    one = Host(1, peers=())
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2', 50, on_rings=True)") == "ok", "the connection does not work")
    client("block('c')")
    server.program.send_signal(signal.SIGSTOP)
    if not CONTROL:
        one.agent.send_signal(signal.SIGSTOP)
        os.kill(one.worker(), signal.SIGKILL)
    server.process.kill(), server.process.wait()
    one.agent.send_signal(signal.SIGCONT)
    one.nw("vm list"), time.sleep(0.3)
    one.nw("vm remove server --crashed")
    reported = now()
    end = client("outcome('c', 10)")
    print("expected: ECONNRESET within 2 s; came:", told(end, reported))
    return in_time(end, reported)


run(case)
