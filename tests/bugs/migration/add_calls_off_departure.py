#!/usr/bin/python3
# Status: fixed
"""After `vm depart` has succeeded, a repeated `vm add` with the same options silently calls the departure
off, and the VM's connections go back to rings while the hypervisor is copying it. docs/operations.md says
that each command can be repeated, that `vm add` reports changed addresses, and that `vm arrive NAME` calls
a migration off.

`control`: no second `vm add`.
"""

import json
import time

from rig.hosts import CONTROL, Host, Vm, need, run


def case():
    one = Host(1, peers=())
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2', 3000)") == "ok", "no connection")

    def ring_bytes():
        return json.loads(one.nw("status --json"))["totals"]["shm_bytes"]

    need(ring_bytes() > 0, "the connection is not on rings")
    one.nw("vm depart server")
    before = ring_bytes()
    if not CONTROL:
        server.add()
    for _ in range(10):
        client("talk('c', 1000)"), time.sleep(0.3)
    print(one.nw("vm list"))
    print(f"expected: 0 bytes written to rings after `vm depart`; came: {ring_bytes() - before}")
    return ring_bytes() == before


run(case)
