#!/usr/bin/python3
# Status: open
# Fault: A VM that is paused before its agent has told the other hosts about it is taken for dead, and its connections are reset.
# Harm: reset
# Rank: 15
"""A VM migrates, and its process at the source ends. It stays paused for 3 s, and its new host is told only then. It is
taken for dead, and loses a connection that plain TCP keeps.

`control`: its new host is told at once.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    one.nw("vm depart server")
    server.move_link(two), server.plug(False)
    server.process.kill(), server.process.wait(), server.new_process()
    time.sleep(0 if CONTROL else 3)
    server.arrive()
    time.sleep(3 if CONTROL else 0)
    server.plug(True)
    said = client("talk('c')")
    print("expected: ok; came:", said)
    return said == "ok"


run(case)
