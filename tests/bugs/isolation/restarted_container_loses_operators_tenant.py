#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""`vm add --tenant` isolates a container of Podman's. After a stop and a start it is back in the tenant that it had.

`control` has no restart.
"""

from rig.box import CONTROL, NEARWIRE, main, run
from scenarios.tenants import Steps, podman_network


def case(host):
    def vm_of(name):
        return next(vm for vm in host.ask("vm", "list") if vm["name"] == name)

    check = Steps()
    podman_network("shop", 1)
    host.use_podman("cni")
    host.start_agent()
    for name, *options in ["a"], ["b", "--network=shop"], ["c", "--network=shop", "--annotation=nearwire/tenant=blue"]:
        host.podman_run("-d", f"--name={name}", *options, command=["sleep", "600"])
        run(NEARWIRE, "vm", "add", name, "--netns", vm_of(name)["netns"], "--tenant", "red")
        if not CONTROL:
            run("podman", "stop", "-t0", name), run("podman", "start", name)
        check(name, vm_of(name)["tenant"], "red")
    return check


main(case, seconds=400)
