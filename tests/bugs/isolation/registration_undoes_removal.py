#!/usr/bin/python3
# Status: fixed
# Ringless: It checks who may use the agent, and how it files their VMs, which needs no ring.
"""After `vm remove`, a repeated ADD, a new network, an undone leave or a service's start registers the VM again. The last
also undoes the addresses that the operator has given the host.

`control` has none of those.
"""

from rig.hosts import CONTROL, Host, Vm, run, sh
from scenarios.tenants import Steps, plugin

NETWORK, ADDRESSES = "/proc/1/ns/net", ["10.5.0.1", "10.5.0.2"]


def case():
    def start_service():
        """What the drop-in sends."""
        host.call("add", name="host", netns=NETWORK, addresses=ADDRESSES, tenant="own", keeps_tenant=True, automatic=True)

    def expect(step, act, **addresses):
        CONTROL or act()
        check(step, {name: vm["addresses"] for name, vm in host.vms().items()}, addresses)

    check, host = Steps(), Host(1, peers=())
    db = Vm("db", host, "10.0.0.2")
    db.netns, db.address = db.path, "10.0.0.2"
    plugin(host, "ADD", db)
    host.nw("vm remove db")
    expect("a repeated ADD", lambda: plugin(host, "ADD", db))
    expect("a new network", lambda: plugin(host, "ADD", db, "back", "10.1.0.2"))
    expect("the old one's end", lambda: plugin(host, "DEL", db))
    expect("a reload", lambda: host.nw("agent reload"))
    plugin(host, "DEL", db), plugin(host, "DEL", db, "back", "10.1.0.2")
    plugin(host, "ADD", db)
    check("its next run", list(host.vms()), ["db"])
    host.nw("agent leave"), host.nw("vm remove db")
    expect("an undone leave", lambda: host.nw("agent leave --undo"))
    plugin(host, "DEL", db)
    host.nw("agent leave --undo")

    for address in ADDRESSES:
        sh(f"ip address add {address}/24 dev core0")
    start_service()
    host.nw(f"vm add host --netns {NETWORK} --address {ADDRESSES[0]}")
    expect("a service, after an add", start_service, host=ADDRESSES[:1])
    host.nw("vm remove host"), host.nw("agent reload")
    expect("a service, after a removal", start_service)
    host.nw(f"vm add host --netns {NETWORK}")
    expect("added again", start_service, host=ADDRESSES)
    return check


run(case)
