#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""A container with nearwire/tenant starts with --network none. The operator gives it a link and does `vm add`.
A reload of the agent silently removes the VM. `control`: no reload. `disabled`: it has a network and nearwire/enabled=false."""

import sys
import time

from rig.box import CONTROL, NEARWIRE, main, run


def case(host):
    def vms():
        return [(vm["name"], vm["addresses"], vm["tenant"]) for vm in host.ask("vm", "list")]

    host.use_podman()
    host.start_agent()
    kind = "--annotation=nearwire/enabled=false" if "disabled" in sys.argv else "--network=none"
    host.podman_run("-d", "--name=web", kind, "--annotation=nearwire/tenant=red", command=["sleep", "600"])
    pid = run("podman", "inspect", "--format={{.State.Pid}}", "web").stdout.strip()
    run("sh", "-ec", f"ip link add v0 up type veth peer v1 netns {pid}; nsenter -t {pid} -n sh -c 'ip link set v1 up; ip a add 10.1.0.1/24 dev v1'")
    run(NEARWIRE, "vm", "add", "web", f"--netns=/proc/{pid}/ns/net", *["--tenant=red"] * ("tenant" in sys.argv))
    before = vms()
    if not CONTROL:
        run(NEARWIRE, "agent", "reload")
    time.sleep(2)
    print("expected:", before, "\ncame:    ", vms())
    return [vm[:2] for vm in vms()] == [vm[:2] for vm in before]


main(case)
