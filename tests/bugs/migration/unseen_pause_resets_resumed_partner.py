#!/usr/bin/python3
# Status: fixed
# Ringless: Its VMs are on different hosts.
"""A client is paused, and its agent stands still. Its server on another host then migrates and is not announced. The
client resumes just after losing an ARP request, and so does its agent. The connection is healthy, and must be kept.

`control`: the server is announced.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run, sh
from scenarios.resumed_partner import LOSE_ARP_REQUEST


def case():
    one, two, three = Host(1), Host(2), Host(3)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    two.nw("vm depart server")
    client.plug(False), server.move_link(three)
    agent, old = f"{one.agent.pid} {one.worker()}", server.process
    sh(f"kill -STOP {agent}")
    if CONTROL:
        server.new_process(), server.arrive()
    old.kill(), time.sleep(3)
    client.sh("ip neighbour flush all nud all"), client(LOSE_ARP_REQUEST)
    client.plug(True)
    sh(f"kill -CONT {agent}", False)  # the supervisor may replace its worker at once
    time.sleep(2)
    said = client("talk('c')")
    print("expected: ok; came:", said)
    return said == "ok"


run(case)
