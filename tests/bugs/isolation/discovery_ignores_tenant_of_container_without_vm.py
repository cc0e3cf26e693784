#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""Discovery is on. A container that names a tenant starts in a discovered namespace, which gets its address afterwards.
It must not stay in discovery's tenant, whether or not an agent ran at its start.

`control` gives the address first.
"""

from pathlib import Path

from rig.box import CONTROL, NEARWIRE, main, run, until
from scenarios.tenants import Steps


def case(host):
    def wire(name, number):
        link = f"ip link add {name} up type veth peer v netns {name}; ip -n {name} link set v up"
        run("sh", "-ec", f"{link}; ip -n {name} address add 10.1.0.{number}/24 dev v")

    def tenants():
        return {vm["tenant"] for vm in host.ask("vm", "list")}

    check = Steps()
    host.use_podman()
    Path("/etc/nearwire/agent.toml").write_text("[discovery]\nenabled = true\n")
    host.start_agent()
    for number, name in enumerate(["seen", "unseen"], 1):
        run("ip", "netns", "add", name)
        until(lambda: name in host.vms(), "discovery", 60)
        CONTROL and wire(name, number)
        has_agent = CONTROL or name == "seen"
        has_agent or host.stop_agent()
        options = [f"--name={name}-app", f"--network=ns:/run/netns/{name}", "--annotation=nearwire/tenant=red"]
        host.podman_run("-d", *options, command=["sleep", "600"])
        CONTROL or wire(name, number)
        has_agent or host.start_agent()
        until(lambda: tenants() <= {"red"}, "", fatal=False)
        check(f"other tenants, with its start {name}", tenants() - {"red"}, set())
    if not CONTROL:
        run(NEARWIRE, "vm", "add", "db", "--netns=/run/netns/seen")
        check("after vm add", tenants(), {"red"})
    return check


main(case, seconds=400)
