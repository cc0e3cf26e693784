#!/usr/bin/python3
# Status: open
# Fault: A container with the default tenant loses its connection to a paused peer outside Nearwire, if a VM with that peer's address dies just then on a host that cannot say which connections it had.
# Harm: reset
# Rank: 84
"""A container with its host's default tenant is connected to a paused machine outside Nearwire. Another host crashes,
which has an unrelated VM with that machine's address. The connection is reset.

`control`: that VM has another address.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, need, run


def case():
    one, two = Host(1), Host(2)
    client, outsider = Vm("client", one, "10.0.0.1").add(OWN), Vm("outsider", one, "10.0.0.2")
    twin = Vm("twin", two).add(f"--tenant host-other --address 10.0.0.{3 if CONTROL else 2}")
    outsider("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    time.sleep(1)
    outsider.plug(False)
    two.crash(twin)
    time.sleep(3)
    outsider.plug(True), time.sleep(1.5)
    got = client("talk('c')")
    print("expected: ok; came:", got)
    return got == "ok"


run(case)
