#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""A host is emptied by a checkpoint, and its agent is stopped. The container is restored in time on a second host, and
runs on past the time of that move. It is then checkpointed again, with 15 minutes for the move. Each host gives its
containers a tenant of its own, as here. The end of the VM's process and link stands for a dump.

`control` leaves the first agent running.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, need, now, run, told


def case():
    one, two, three = (Host(number, (1, 2, 3)) for number in (1, 2, 3))
    db, client = Vm("db", one, "192.0.2.10").add("--tenant host-one"), Vm("client", three, "192.0.2.11").add(OWN)
    db("serve()")
    need(client("dial('c', '192.0.2.10', 5)") == "ok", "an answer")
    client("block('c')")
    one.nw("vm depart db --images /run/images --within 40")
    due = now() + 40
    db.plug(False), db.process.kill(), time.sleep(1)
    if not CONTROL:
        one.stop()
    db.move_link(two), db.new_process()
    db.arrive("--tenant host-two")
    need(not client(f"outcome('c', {due + 3 - now()})"), "the connection to outlast the first move")
    two.nw("vm depart db --images /run/more-images")
    dumped = now()
    db.plug(False), db.process.kill()
    end = client("outcome('c', 8)")
    print(f"expected: the connection is kept for 15 minutes\ncame:     {told(end, dumped)}")
    return not end


run(case)
