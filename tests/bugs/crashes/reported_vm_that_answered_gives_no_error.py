#!/usr/bin/python3
# Status: open
# Fault: After an agent has lost its state, `vm remove --crashed` gives the partners no error at all if the dead VM's kernel answers for another second.
# Harm: delay
# Rank: 70
# Why: The fleet's records have no names, so that VM looks like a healthy bystander.
"""An agent has started afresh. A VM's program hangs, its crash is reported, and it is torn down 3 s later.

`control` tears it down before the report.
"""

import shutil
import signal
import time

from rig.hosts import CONTROL, Host, Vm, need, run, told, until
from scenarios.reported import records_of


def case():
    one, two = Host(1), Host(2)
    server, client = Vm("db", one, "10.0.0.2"), Vm("web", two, "10.0.0.1")
    until(lambda: all(each.status()["fleet"]["reachable_hosts"] == 2 for each in (one, two)), 60, "the fleet")
    for vm in server, client:
        vm.add(pid=False)
        until(lambda: records_of(one) == records_of(two), 60, "the same records")
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')")
    known = records_of(one)
    one.stop(), shutil.rmtree(one.state), one.start()
    until(lambda: records_of(one) >= known, 60, "the fleet's records")
    server.crash() if CONTROL else server.program.send_signal(signal.SIGSTOP)
    one.nw("vm remove db --crashed")
    time.sleep(3)
    gone = server.crash()
    end = client(f"outcome('c', {30 if CONTROL else 5})")
    print("expected: ECONNRESET\ncame:    ", told(end, gone))
    return bool(end) and end[0] == "ECONNRESET"


run(case)
