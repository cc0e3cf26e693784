#!/usr/bin/python3
# Status: open
# Needs: quiet
# Fault: A paused VM is taken for dead if its host has just given its own address to another host.
# Harm: reset
# Rank: 83
"""A host is renumbered, and another takes its `fleet.listen` before the first one's agent is back. That counts as a reboot, and
a paused VM of the first host loses its connections.

`control`: the other host keeps an address of its own.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run, sh


def case():
    one, two, three = Host(1), Host(2), Host(3, start=False)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    time.sleep(1), server.plug(False), two.stop()
    if not CONTROL:
        sh(f"ip -n {three.ns} addr add 192.0.2.2/24 dev hub0; ip -n {two.ns} addr del 192.0.2.2/24 dev hub0;"
           f"ip -n {one.ns} neigh flush all")
        three.settings.append("fleet.listen=192.0.2.2:7946")
    three.start(), time.sleep(3)
    server.plug(True), time.sleep(1)
    said = client("talk('c')")
    print("expected: ok; came:", said)
    return said == "ok"


run(case)
