#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""As restart_after_neighbour_loses_operators_tenant, but the agent is restarting while db joins its neighbour.

`control` keeps the agent running.
"""

from rig.box import CONTROL, NEARWIRE, main, run, until
from scenarios.tenants import Steps

WIRE = "ip link add v0 up type veth peer v1 netns db; ip -n db link set v1 up; ip -n db a add 10.1.0.1/24 dev v1"


def case(host):
    def tenants():
        return [vm["tenant"] for vm in host.ask("vm", "list")]

    check = Steps()
    host.use_podman(), host.start_agent()
    run("sh", "-ec", f"ip netns add db; {WIRE}")
    host.podman_run("-d", "--name=db", "--network=ns:/run/netns/db", command=["sleep", "600"])
    run(NEARWIRE, "vm", "add", "db", "--netns=/run/netns/db", "--tenant=red")
    host.podman_run("-d", "--name=logger", "--network=ns:/run/netns/db", command=["sleep", "600"])
    run("podman", "stop", "-t0", "db"), run("podman", "stop", "-t0", "logger")
    run("podman", "start", "logger")
    CONTROL or host.stop_agent()
    run("podman", "start", "db")
    CONTROL or host.start_agent()
    until(lambda: tenants() == ["red"], "", fatal=False)
    check("after the restart", tenants(), ["red"])
    run(NEARWIRE, "agent", "reload")
    check("after a reload", tenants(), ["red"])
    return check


main(case, seconds=200)
