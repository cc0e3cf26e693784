#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""A container names a tenant, but has no VM for a while: it restarts with no network, a sidecar ends while it has none,
or it is not under Nearwire. The plugin or a sidecar then registers its namespace in the common tenant.

`control` leaves out the restart and the sidecar's end, and puts the third container under Nearwire.
"""

from rig.box import CONTROL, WRAPPER, main, run
from scenarios.tenants import Steps, podman_network


def case(host):
    def podman(*words):
        run("podman", "--runtime", WRAPPER, *words)

    def start(name, *options):
        host.podman_run("-d", f"--name={name}", *options, command=["sleep", "600"])

    def tenants():
        return {vm["name"]: vm["tenant"] for vm in host.ask("vm", "list")}

    check = Steps()
    podman_network("shop", 1)
    host.use_podman("cni")
    host.start_agent()
    for name, trigger in ("a", ["restart", "-t0", "a"]), ("b", ["rm", "-ft0", "beside-b"]):
        start(name, "--network=shop", "--annotation=nearwire/tenant=red")
        if name == "b":
            start("beside-b", "--network=container:b")
        podman("network", "disconnect", "shop", name)
        CONTROL or podman(*trigger)
        podman("network", "connect", "shop", name)
        check(f"after {trigger}", tenants().get(name), "red")
    start("c", "--network=podman", "--annotation=nearwire/tenant=red", f"--annotation=nearwire/enabled={CONTROL}")
    start("beside-c", "--network=container:c")
    check("beside one that is not under Nearwire", {tenants().get(name, "red") for name in ("c", "beside-c")}, {"red"})
    return check


main(case, seconds=500)
