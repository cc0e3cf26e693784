#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""An agent has started afresh, and hears of another VM's crash. A healthy VM that has yet to be added again answers the
doubts. When it is paused later, its partner is reset.

`control` has no report.
"""

import shutil

from rig.hosts import CONTROL, Host, Vm, need, run, until
from scenarios.reported import records_of


def case():
    one, two = Host(1), Host(2)
    server, client = Vm("db", one, "10.0.0.2"), Vm("web", two, "10.0.0.1")
    until(lambda: all(each.status()["fleet"]["reachable_hosts"] == 2 for each in (one, two)), 60, "the fleet")
    for vm in server, client:
        vm.add(pid=False)
        until(lambda: records_of(one) == records_of(two), 60, "the same records")
    server("serve()")
    need(client("dial('c', '10.0.0.2', 0)") == "ok", "no connection")
    client("block('c')")
    known = records_of(one)
    one.stop(), shutil.rmtree(one.state), one.start()
    until(lambda: records_of(one) >= known, 60, "the fleet's records")
    CONTROL or one.nw("vm remove other --crashed")
    need(not client("outcome('c', 3)"), "the connection ended before the pause")
    server.plug(False)
    end = client("outcome('c', 5)")
    print("expected: the call goes on waiting\ncame:    ", end)
    return not end


run(case)
