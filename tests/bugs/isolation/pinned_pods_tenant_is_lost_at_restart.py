#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""A pod's container db names the tenant red, and the operator gives the pod red too, or the default, by `vm add`. That must
outlast the pod's restart, whichever member starts first.

`control`: db names no tenant.
"""

from rig.box import CONTROL, IMAGE, NEARWIRE, WRAPPER, main, run
from scenarios.tenants import Steps


def case(host):
    def podman(*words):
        return run("podman", "--runtime", WRAPPER, *words)

    def start(name, *options):
        podman("run", "-d", "--pull=never", f"--name={name}", "--pod=shop", *options, IMAGE, "sleep", "600")

    def tenants():
        return [vm["tenant"] for vm in host.ask("vm", "list")]

    check = Steps()
    host.start_agent(), host.use_podman()
    run("podman", "load", "--input", host.image("localhost/pause:1", Entrypoint=["/usr/bin/sleep", "600"]))
    for kind in "db runs", "db is stopped", "the default":
        podman("pod", "create", "--infra-image=localhost/pause:1", f"--cgroup-parent={host.cgroup}", "-v/usr:/usr:ro", "shop")
        podman("pod", "start", "shop")
        [wanted] = tenants() if kind == "the default" else ["red"]
        start("db", *([] if CONTROL else ["--annotation=nearwire/tenant=red"])), start("logger")
        if kind == "db is stopped":
            podman("stop", "-t0", "db")
        [vm] = host.ask("vm", "list")
        run(NEARWIRE, "vm", "add", vm["name"], "--netns", vm["netns"], f"--tenant={wanted}")
        podman("pod", "stop", "-t0", "shop")
        for name in ("db", "logger") if kind == "the default" else ("logger", "db"):
            podman("start", name)
        check(kind, tenants(), [wanted])
        podman("pod", "rm", "-ft0", "shop")
    return check


main(case, seconds=550)
