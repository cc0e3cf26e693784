#!/usr/bin/python3
# Status: fixed
# Ringless: It checks who may use the agent, and how it files their VMs, which needs no ring.
"""Two containers ask for the name web, and are web and web-2. The operator gives web the tenant red, and says that web-2
belongs in the default one. Then web is replaced. docs/tenants.md: the replacement gets a tenant of its own.

`control` says nothing of web-2.
web-2 is older than the order, so it must also stay in the default tenant when it restarts.
"""
from rig.box import CONTROL, NEARWIRE, WRAPPER, main, run
from scenarios.tenants import Steps


def case(host):
    def start(name):
        host.podman_run("-d", f"--name={name}", "--annotation=nearwire/name=web", command=["sleep", "600"])

    def vms():
        return {vm["name"]: vm for vm in host.ask("vm", "list")}

    def give(name, tenant):
        run(NEARWIRE, "vm", "add", name, "--netns", vms()[name]["netns"], "--tenant", tenant)

    check = Steps()
    host.start_agent(), host.use_podman()
    start("a"), start("b")
    shared = vms()["web-2"]["tenant"]
    give("web", "red")
    run("podman", "--runtime", WRAPPER, "restart", "-t0", "b")
    check("web-2 after its restart", vms()["web-2"]["tenant"], shared)
    if not CONTROL:
        give("web-2", shared)
    run("podman", "rm", "-ft0", "a"), start("a")
    print({name: vm["tenant"] for name, vm in vms().items()})
    check("the replacement is in the shared tenant", vms()["web"]["tenant"] == shared, False)
    return check


main(case, seconds=200)
