#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""Discovery is on, and has found the namespace shop. A short-lived container that names a tenant and is not under
Nearwire runs there, and is deleted. The namespace must be a VM again, as it is after any other container's visit.

`control`: the container is under Nearwire. `early`: it is under Nearwire, and comes and goes before the address does.
"""
import sys
from pathlib import Path
from rig.box import CONTROL, main, run, until
from scenarios.tenants import Steps

WIRE = "ip link add v0 up type veth peer v1 netns shop; ip -n shop link set v1 up; ip -n shop a add 10.1.0.1/24 dev v1"
EARLY = "early" in sys.argv


def case(host):
    check = Steps()
    host.use_podman()
    Path("/etc/nearwire/agent.toml").write_text("[discovery]\nenabled = true\n")
    host.start_agent()
    run("ip", "netns", "add", "shop")
    EARLY or run("sh", "-ec", WIRE)
    until(lambda: "shop" in host.vms(), "discovery", 60)
    outside = [] if CONTROL or EARLY else ["--annotation=nearwire/enabled=false"]
    host.podman_run("--rm", "--name=tool", "--network=ns:/run/netns/shop", "--annotation=nearwire/tenant=red", *outside, command=["true"])
    EARLY and run("sh", "-ec", WIRE)
    until(lambda: host.vms() == {"shop": ["10.1.0.1"]}, "", 60, fatal=False)
    check("after the visit", host.vms(), {"shop": ["10.1.0.1"]})
    return check


main(case, seconds=200)
