#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""Discovery has found shop, and the operator takes it out by `vm remove`. docs/configuration.md: the next reload registers it
again. A short-lived container that names a tenant and is not under Nearwire runs there. shop must stay out.

`control`: it names no tenant.
"""
from pathlib import Path
from rig.box import CONTROL, NEARWIRE, main, run, until
from scenarios.tenants import Steps

WIRE = "ip link add v0 up type veth peer v1 netns shop; ip -n shop link set v1 up; ip -n shop a add 10.1.0.1/24 dev v1"


def case(host):
    check = Steps()
    host.use_podman()
    Path("/etc/nearwire/agent.toml").write_text("[discovery]\nenabled = true\n")
    host.start_agent()
    run("sh", "-ec", f"ip netns add shop; {WIRE}")
    until(lambda: host.vms() == {"shop": ["10.1.0.1"]}, "discovery", 60)
    run(NEARWIRE, "vm", "remove", "shop")
    choice = [] if CONTROL else ["--annotation=nearwire/tenant=red"]
    host.podman_run("--rm", "--name=tool", "--network=ns:/run/netns/shop", *choice, "--annotation=nearwire/enabled=false", command=["true"])
    until(host.vms, "", 4, fatal=False)
    check("after the visit", host.vms(), {})
    return check


main(case, seconds=200)
