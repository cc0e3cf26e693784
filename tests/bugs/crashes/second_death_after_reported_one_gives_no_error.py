#!/usr/bin/python3
# Status: open
# Fault: A VM's partners get no error when it dies, if its `--pid` had ended earlier and it was not added again.
# Harm: delay
# Rank: 43
# Needs: quiet
"""A VM's --pid ends, and a program that starts in it afterwards takes a connection. Then the VM really dies, with nothing left
to report that. Its partner gets no error.

`control`: the VM is added again before it dies.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, told


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    server.process.kill(), server.process.wait(), time.sleep(1.5)
    if CONTROL:
        server.new_process(), server.add()
    server("serve()")
    need(client("dial('c', '10.0.0.2', 10)") == "ok", "no connection")
    client("block('c')"), time.sleep(1)
    crashed = server.crash()
    end = client("outcome('c', 4)")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
