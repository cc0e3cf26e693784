#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
# Needs: quiet
"""A host is being evacuated. Its VMs have all departed and still run, and one of them dies. Its partner gets no error
until its own `vm arrive`. Another is paused for the switch-over while its peer arrives unannounced, and must keep that
connection.

`control`: the partner has not departed.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, told


def case():
    one, two = Host(1), Host(2)
    client, server, paused, moved = (Vm(f"vm{n}", one, f"10.0.0.{n}").add() for n in (1, 2, 3, 4))
    server("serve()"), moved("serve()")
    need(client("dial('c', '10.0.0.2')") == paused("dial('c', '10.0.0.4')") == "ok", "no connections")
    client("block('c')")
    for vm in (server, paused, moved) if CONTROL else (client, server, paused, moved):
        one.nw(f"vm depart {vm.name}")
    paused.plug(False), moved.move_link(two)
    moved.process.kill(), moved.process.wait()
    crashed = server.crash()
    end = client("outcome('c', 5)")
    time.sleep(1.5)
    paused.plug(True), time.sleep(2)
    kept = paused("talk('c')")
    print("expected: ECONNRESET within 2 s, and ok; came:", told(end, crashed), "and", kept)
    return in_time(end, crashed) and kept == "ok"


run(case)
