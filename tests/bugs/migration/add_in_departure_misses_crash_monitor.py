#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""`vm add` gives a departed VM a new process, and one address in place of another. That calls off the departure. With the
incarnation it does not, but crash detection keeps the old process and addresses.

`control` has the `vm add` before the departure.
"""

from rig.hosts import CONTROL, Host, Vm, need, run
from scenarios.tenants import Steps


def case():
    check = Steps()
    one = Host(1, peers=())
    server, client = Vm("db", one, "10.0.0.2", "10.0.0.9").add(), Vm("web", one, "10.0.0.1").add()
    server("serve()")
    CONTROL or one.nw("vm depart db")
    old = server.process
    server.sh("ip address delete 10.0.0.9/24 dev eth0"), server.gain("10.0.0.3"), server.new_process()
    server.add()
    CONTROL and one.nw("vm depart db")
    check("its state", one.vms()["db"]["state"], "departed")
    standby = Vm("standby", one, "10.0.0.9")
    standby("serve()")
    for name, address in ("gained", "10.0.0.3"), ("dropped", "10.0.0.9"):
        need(client(f"dial('{name}', '{address}', 0)") == "ok", "no connection")
        client(f"block('{name}')")
    server.plug(False), standby.plug(False)
    old.kill(), old.wait()
    check("after the old process", client("outcome('gained', 3)"), None)
    server.crash()
    check("after the new one", (client("outcome('gained', 30)") or [None])[0], "ECONNRESET")
    check("the paused standby", client("outcome('dropped', 1)"), None)
    return check


run(case)
