#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a change of the installation does to agents and programs, which needs no ring.
# Needs: release-0.4.0
"""In the middle of a fleet's upgrade, a VM with a number of its orchestrator's migrates to a host that still
runs 0.4.0. Its old process ends, it arrives, and it stays paused for 2.5 s. If the two releases name its run
differently, the upgraded hosts take it for a dead VM's successor, and reset its connections.

`control`: the agent chooses the incarnation.
"""

import os
import time

from rig import hosts
from rig.hosts import CONTROL, Host, Vm, need, run, sh


def case():
    one, new = Host(1), hosts.NW
    hosts.NW = os.environ["OLD"]
    two = Host(2)
    hosts.NW = new
    client = Vm("client", one, "10.0.0.1").add()
    server = Vm("server", one, "10.0.0.2").add("" if CONTROL else "--incarnation 1")
    server("serve()")
    need(client("dial('c', '10.0.0.2', 50)") == "ok", "the connection does not work")
    time.sleep(1.5)
    one.nw("vm depart server")
    sh(f"ip -n {one.ns} link set {server.link} nomaster")
    source = server.process
    server.new_process()
    server.host = two
    source.kill(), source.wait()
    server.arrive()
    time.sleep(2.5)
    server.host = one
    server.move_link(two)
    time.sleep(1.5)
    said = client("talk('c')")
    print("expected: ok; came:", said)
    return said == "ok"


run(case)
