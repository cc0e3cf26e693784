#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""The container db runs in a lasting namespace, and the operator gives it the tenant red by `vm add`. A second container
joins that namespace. Both are stopped and started, the second one first. The tenant must outlast that.

`control` starts db first.
"""

from rig.box import CONTROL, NEARWIRE, main, run
from scenarios.tenants import Steps

WIRE = "ip link add v0 up type veth peer v1 netns db; ip -n db link set v1 up; ip -n db a add 10.1.0.1/24 dev v1"


def case(host):
    def tenants():
        return [vm["tenant"] for vm in host.ask("vm", "list")]

    check = Steps()
    host.use_podman()
    host.start_agent()
    run("sh", "-ec", f"ip netns add db; {WIRE}")
    host.podman_run("-d", "--name=db", "--network=ns:/run/netns/db", command=["sleep", "600"])
    run(NEARWIRE, "vm", "add", "db", "--netns=/run/netns/db", "--tenant=red")
    host.podman_run("-d", "--name=logger", "--network=ns:/run/netns/db", command=["sleep", "600"])
    run("podman", "stop", "-t0", "db"), run("podman", "stop", "-t0", "logger")
    for name in ("db", "logger") if CONTROL else ("logger", "db"):
        run("podman", "start", name)
    check("after the restart", tenants(), ["red"])
    run("podman", "stop", "-t0", "db"), run("podman", "stop", "-t0", "logger")
    check("after their end", tenants(), [])
    return check


main(case, seconds=400)
