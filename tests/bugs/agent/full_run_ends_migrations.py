#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""Another program has filled /run. One VM departs and arrives a thousand times, so the records do not grow. Each
departure must be confirmed, and the next worker must know of the last.

`control`: /run has room.
"""

import os
import signal

from rig.hosts import CONTROL, Host, Vm, run, sh


def case():
    one = Host(1, peers=())
    Vm("web", one, "10.0.0.1").add()
    one.call("depart", name="web"), one.call("arrive", name="web")
    if not CONTROL:
        sh("mount -o remount,size=4m /run; dd if=/dev/zero of=/run/filler bs=4k", False)
    confirmed = 0
    try:
        while confirmed < 1000:
            one.call("arrive", name="web")
            one.call("depart", name="web", to=f"host{confirmed}")
            confirmed += 1
    except KeyError:
        print(one.nw("vm depart web", False))
    os.kill(one.worker(), signal.SIGKILL)
    destination = one.vms()["web"].get("destination")
    print(f"expected: 1000 departures, the last to host999\ncame:     {confirmed}, the last to {destination}")
    return confirmed == 1000 and destination == "host999"


run(case)
