#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
# Needs: quiet, links
"""A host crashes. The partner's worker is killed three times before its verdict, and the partner then
migrates to a host that judged the dead one silent long ago. The error comes after over 2 s.

`control`: no kill and no migration.
"""

import os
import signal
import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, now, run, told
from rig.verdict import Missed


def case():
    one, two, three = Host(1), Host(2), Host(3)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')")
    time.sleep(2.5)
    two.crash()
    crashed = now()
    server.crash()

    def at(t):
        return time.sleep(max(0, crashed + t - now()))

    if not CONTROL:
        for t in (1.05, 1.3, 1.52):
            at(t), os.kill(one.worker(), signal.SIGKILL)
        at(1.7)
        one.nw("vm depart client")
        client.host = three
        client.arrive()
        print(f"the partner was announced on its new host after {(took := now() - crashed):.2f} s")
        if took > 1.78:
            raise Missed("the new host has no time for two rounds of questions")
        client.host = one
        client.move_link(three)
        one.nw("vm remove client")
    end = client("outcome('c', 6)")
    print("expected: ECONNRESET within 2 s of the host's crash; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
