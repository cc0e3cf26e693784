#!/usr/bin/python3
"""Usage: unannounced.py paused|early|dead PARTITION_MS

A migrating VM is silent for 3 s before its new host is told, or is announced first, or dies.
"""

import sys
import time

from rig.hosts import Host, Vm, now, run, told


def case() -> bool:
    fate, settings = sys.argv[1], [f"fleet.partition_ms={sys.argv[2]}"]
    one, two = Host(1, settings=settings), Host(2, settings=settings)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server("serve()")
    client("dial('c', '10.0.0.2'), block('c')")
    one.nw("vm depart server")
    server.move_link(two)
    server.plug(False)
    source = server.process
    server.new_process()
    if fate == "early":
        server.arrive()
    source.kill()
    ended = now()
    time.sleep(3)
    if fate == "paused":
        server.arrive()
    server.plug(fate != "dead")
    print(*sys.argv[1:], told(client("outcome('c', 6)"), ended))
    return True


run(case)
