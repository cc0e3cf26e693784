#!/usr/bin/python3
# Status: fixed
# Ringless: It checks who may use the agent, and how it files their VMs, which needs no ring.
"""The operator adds a namespace as `shop` with the tenant red, and runs a container there. Then comes `vm remove shop`.
A reload registers the namespace again, under the container's name and in the host's default tenant.
`control`: no reload. `wired`: the container came first, with --network none and no annotation, and a sidecar has joined it."""
import sys
import time
from rig.box import CONTROL, NEARWIRE, main, run


def case(host):
    def vms():
        return [(vm["name"], vm["addresses"], vm["tenant"]) for vm in host.ask("vm", "list")]

    host.use_podman()
    host.start_agent()
    if "wired" in sys.argv:
        host.podman_run("-d", "--name=shop", "--network=none", command=["sleep", "600"])
        run("ip", "netns", "attach", "shop", run("podman", "inspect", "--format={{.State.Pid}}", "shop").stdout.strip())
    else:
        run("ip", "netns", "add", "shop")
    run("sh", "-ec", "ip link add v0 up type veth peer v1 netns shop; ip -n shop link set v1 up; ip -n shop a add 10.1.0.1/24 dev v1")
    run(NEARWIRE, "vm", "add", "shop", "--netns=/run/netns/shop", "--tenant=red")
    host.podman_run("-d", "--name=web", "--network=" + ("container:shop" if "wired" in sys.argv else "ns:/run/netns/shop"), command=["sleep", "600"])
    print("at first:", vms())
    run(NEARWIRE, "vm", "remove", "shop")
    if not CONTROL:
        run(NEARWIRE, "agent", "reload")
    time.sleep(1)
    print("expected: []\ncame:    ", vms())
    return vms() == []


main(case)
