#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A VM crashes, and a machine that no agent knows takes its address. A VM connects to that machine. Its agent is
reloaded, and the machine is paused for a while. Plain TCP keeps the connection, and the agent resets it.

`control`: the machine is not paused.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run


def case():
    one = Host(1, peers=())
    client, old = Vm("client", one, "10.0.0.1").add(), Vm("old", one, "10.0.0.2").add()
    old.crash()
    time.sleep(1)
    stranger = Vm("stranger", one, "10.0.0.2")
    stranger("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    one.nw("agent reload")
    time.sleep(2)
    stranger.plug(CONTROL)
    client("S['c'].send(b'x')")
    time.sleep(3)
    stranger.plug(True)
    client("block('c')")
    said = client("outcome('c', 15)")
    print("expected: data; came:", said)
    return said is not None and said[0] == "data"


run(case)
