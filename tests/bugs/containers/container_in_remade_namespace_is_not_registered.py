#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""The operator's VM `old` had /run/netns/slot. That namespace is deleted and made anew with another address, and a
container starts there. It must be registered, or it has no rings and its death is not reported.

`control` removes the old VM first. `departed`: the old VM has departed.
"""
import sys

from rig.box import CONTROL, NEARWIRE, main, run, until
from scenarios.tenants import Steps

WIRE = "ip netns add slot; ip link add v{0} up type veth peer eth0 netns slot; ip -n slot link set eth0 up; ip -n slot a add 10.1.0.{0}/24 dev eth0"


def case(host):
    check = Steps()
    host.start_agent(), host.use_podman()
    run("sh", "-ec", WIRE.format(1))
    run(NEARWIRE, "vm", "add", "old", "--netns=/run/netns/slot")
    if "departed" in sys.argv:
        run(NEARWIRE, "vm", "depart", "old")
    if CONTROL:
        run(NEARWIRE, "vm", "remove", "old")
    run("sh", "-ec", "ip link del v1; ip netns del slot")
    run("sh", "-ec", WIRE.format(2))
    print(host.podman_run("-d", "--name=web", "--network=ns:/run/netns/slot", command=["sleep", "600"]).stderr, host.vms())
    check("the container's addresses", host.vms().get("web"), ["10.1.0.2"])
    run(NEARWIRE, "vm", "remove", "old", check=False), run(NEARWIRE, "agent", "reload")
    until(lambda: "web" in host.vms(), "", fatal=False)
    check("after the old VM's removal and a reload", host.vms().get("web"), ["10.1.0.2"])
    return check


main(case, seconds=200)
