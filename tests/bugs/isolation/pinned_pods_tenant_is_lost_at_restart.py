#!/usr/bin/python3
# Status: fixed
"""A pod's container db names the tenant red, and the operator also gives the pod that tenant by `vm add --tenant red`.
docs/runtimes.md: that tenant outlasts restarts. The pod is stopped, and its other container is started before db.

`control`: db names no tenant. `replaced`: the pod has only db, which is made anew without the annotation.
"""
import sys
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
    podman("pod", "create", "--infra-image=localhost/pause:1", f"--cgroup-parent={host.cgroup}", "-v/usr:/usr:ro", "shop")
    start("db", *([] if CONTROL else ["--annotation=nearwire/tenant=red"]))
    if "replaced" not in sys.argv:
        start("logger")
    [vm] = host.ask("vm", "list")
    run(NEARWIRE, "vm", "add", vm["name"], "--netns", vm["netns"], "--tenant=red")
    check("after vm add", tenants(), ["red"])
    podman("pod", "stop", "-t0", "shop")
    if "replaced" in sys.argv:
        podman("rm", "db"), start("db")
    else:
        podman("start", "logger"), podman("start", "db")
    check("after the restart", tenants(), ["red"])
    return check


main(case, seconds=200)
