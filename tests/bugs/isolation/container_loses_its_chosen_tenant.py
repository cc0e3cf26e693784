#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""A container with `nearwire/tenant` ends up in its network's tenant if it starts while the agent is away, or if its only
network is replaced by another.

`control` has neither.
"""

from rig.box import CONTROL, IMAGE, WRAPPER, main, run, until
from scenarios.tenants import Steps, podman_network


def case(host):
    def expect(step):
        def vms():
            return [(vm["name"], vm["tenant"]) for vm in host.ask("vm", "list")]

        until(lambda: vms() == [("db", "blue")], "", fatal=False)
        check(step, vms(), [("db", "blue")])

    check = Steps()
    podman_network("shop", 1), podman_network("other", 2)
    host.use_podman("cni")
    host.start_agent()
    options = ["--name=app", "--network=shop", "--annotation=nearwire/tenant=blue", "--annotation=nearwire/name=db"]
    options += ["--cgroup-parent", host.cgroup, "-v/usr:/usr:ro"]
    run("podman", "--runtime", WRAPPER, "create", *options, IMAGE, "sleep", "600")
    run("podman", "init", "app")
    CONTROL or host.stop_agent()
    run("podman", "start", "app")
    CONTROL or host.start_agent()
    expect("its start")
    if not CONTROL:
        run("podman", "network", "disconnect", "shop", "app")
        until(lambda: not host.vms(), "the network's end", 60)
        run("podman", "network", "connect", "other", "app")
        expect("another network")
    return check


main(case, seconds=400)
