#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""A container that names red starts in a lasting namespace, which gets its address afterwards and is added by a plain
`vm add`. That container is deleted. The next one there names blue, and must be in blue.

`control`: the namespace has its address first, so the runtime registers it.
"""
from rig.box import CONTROL, NEARWIRE, main, run
from scenarios.tenants import Steps

WIRE = "ip link add v0 up type veth peer v1 netns slot; ip -n slot link set v1 up; ip -n slot a add 10.1.0.1/24 dev v1"


def case(host):
    def start(name, tenant):
        choice = [f"--annotation=nearwire/tenant={tenant}"] if tenant else []
        print(host.podman_run("-d", f"--name={name}", "--network=ns:/run/netns/slot", *choice, command=["sleep", "600"]).stderr, end="")

    def tenants():
        return {vm["name"]: vm["tenant"] for vm in host.ask("vm", "list")}

    check = Steps()
    host.use_podman(), host.start_agent()
    run("ip", "netns", "add", "slot")
    CONTROL and run("sh", "-ec", WIRE)
    start("db", "red")
    CONTROL or run("sh", "-ec", WIRE)
    run(NEARWIRE, "vm", "add", "db", "--netns=/run/netns/slot")
    print("at first:", tenants())
    run("podman", "rm", "-ft0", "db")
    check("after its deletion", tenants(), {})
    start("web", "blue")
    check("the next container", tenants(), {"web": "blue"})
    return check


main(case, seconds=200)
