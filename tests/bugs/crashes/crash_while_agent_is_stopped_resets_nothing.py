#!/usr/bin/python3
# Status: fixed
# Needs: quiet
"""A VM is frozen, and its --pid process is killed while its agent is stopped. The next agent cannot date the
death, so it does not silence the VM, whose kernel answers the keepalives. The partner gets no error, even
after `vm remove --crashed`.

`control`: the process is killed after the agent is back.
"""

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
    one.stop()
    if not CONTROL:
        server.process.kill(), server.process.wait()
    one.start(), time.sleep(0.5)
    server.process.kill(), server.process.wait()
    one.nw("vm remove server --crashed")
    reported = now()
    end = client("outcome('c', 5)")
    print("expected: ECONNRESET within 2 s; came:", told(end, reported))
    return in_time(end, reported)


run(case)
