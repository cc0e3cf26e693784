#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""Two hosts have no fleet. A VM migrates between them, and its process at the source ends before `vm remove`. It goes on
answering, but any later pause of 2 s resets its partners at the source. So does a reload in that pause.

`control`: the source removes the VM first.
"""

import signal
import time

from rig.hosts import CONTROL, Host, Vm, need, run


def case():
    one, two = Host(1, peers=()), Host(2, peers=())
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    one.nw("vm depart server")
    source = server.process
    server.move_link(two), server.new_process(), server.arrive()
    if CONTROL:
        one.nw("vm remove server")
    source.kill(), source.wait(), time.sleep(2.5)
    one.nw("vm remove server")
    server.plug(False), time.sleep(2.5)
    one.agent.send_signal(signal.SIGHUP), time.sleep(3)
    server.plug(True), time.sleep(1)
    said = client("talk('c')")
    print("expected: ok; came:", said)
    return said == "ok"


run(case)
