#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""A host is emptied by checkpoints and rebooted, as for a new kernel. docs/fleet.md says that a dumped VM's connections
are "kept for 15 minutes or the time that it was given, even if its host goes away".

The end of the VM's process and link stands for the dump. `control` leaves the host switched off.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, now, run, told


def case():
    one, two = Host(1), Host(2)
    db, client = Vm("db", one, "192.0.2.10").add(), Vm("client", two, "192.0.2.11").add()
    db("serve()")
    need(client("dial('c', '192.0.2.10', 5)") == "ok", "an answer")
    client("block('c')")
    one.nw("vm depart db --images /run/images")
    db.crash()
    time.sleep(1)
    one.stop()
    one.crash()
    time.sleep(3)
    need(not client("outcome('c', 0)"), "the connection to outlast the host")
    began = now()
    if not CONTROL:
        one.wipe()
        Host(1)
    end = client("outcome('c', 6)")
    print(f"expected: the connection is kept for 15 minutes\ncame:     {told(end, began)}")
    return not end


run(case)
