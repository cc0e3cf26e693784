#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""The operator's VM shop is in the empty tenant. A container that names blue runs in it, and is told that it shares
shop's tenant. The VM's process ends, and the same `vm add` registers its next run. It must have the tenant that it had.

`control`: the container names no tenant.
"""
from rig.box import CONTROL, NEARWIRE, Process, main, run, until
from scenarios.tenants import Steps

WIRE = "ip link add v0 up type veth peer v1 netns shop; ip -n shop link set v1 up; ip -n shop a add 10.1.0.1/24 dev v1"


def case(host):
    def tenants():
        return {vm["name"]: vm["tenant"] for vm in host.ask("vm", "list")}

    def add():
        anchor = Process("sleep", "600")
        print(run(NEARWIRE, "vm", "add", "shop", "--netns=/run/netns/shop", f"--pid={anchor.pid}").stderr, end="")
        return anchor

    check = Steps()
    host.use_podman(), host.start_agent()
    run("sh", "-ec", f"ip netns add shop; {WIRE}")
    anchor = add()
    choice = [] if CONTROL else ["--annotation=nearwire/tenant=blue"]
    host.podman_run("-d", "--name=web", "--network=ns:/run/netns/shop", *choice, command=["sleep", "600"])
    check("with the visitor", tenants(), {"shop": ""})
    anchor.kill(), anchor.wait()
    until(lambda: not tenants(), "the end", 60)
    add()
    check("the next run", tenants(), {"shop": ""})
    return check


main(case, seconds=200)
