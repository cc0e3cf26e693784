#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""A VM migrates, and its new host is told late, so the VM has to answer for itself. Its partner is paused
meanwhile, and the agent's questions go nowhere. That silence resets the connection.

`control`: the partner is not paused.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client.plug(CONTROL)
    one.nw("vm depart server")
    server.move_link(two)
    server.process.kill(), server.process.wait()
    time.sleep(3)
    client.plug(True)
    time.sleep(2)
    server.new_process()
    server.arrive()
    said = client("talk('c')")
    print("expected: ok; came:", said)
    return said == "ok"


run(case)
