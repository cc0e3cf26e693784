#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
# Needs: quiet, links
"""A VM migrates and comes straight back, within 0.5 s of the end of its first process. Half a second after
that end its host declares it crashed, resets its connections on every host, and unregisters it, although it
has a new, living --pid.

`control`: the VM stays away for 0.7 s.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, now, run
from rig.verdict import Missed


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", two, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2', 2000)") == "ok", "no connection")
    time.sleep(1)

    def migrate(target):
        source, old = server.host, server.process
        source.nw("vm depart server")
        server.move_link(target)
        server.new_process()
        server.arrive()
        old.kill(), old.wait()
        source.nw("vm remove server")

    began = now()
    migrate(two)
    if CONTROL:
        time.sleep(0.7)
    migrate(one)
    print(f"there and back in {(took := now() - began):.2f} s")
    time.sleep(2)
    got, listed = client("talk('c')"), "server" in one.nw("vm list")
    print(f"expected: the connection works (ok) and the VM is registered; came: {got}, registered: {listed}")
    if got != "ok" or not listed:
        return False
    if not CONTROL and took >= 0.55:
        raise Missed("the two moves were too slow")
    return True


run(case)
