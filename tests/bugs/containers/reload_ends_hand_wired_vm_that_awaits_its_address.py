#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""A container with nearwire/tenant starts with --network none. The operator adds it with --address before it is wired, as
`vm add` advises for a namespace with no address yet. A reload in between silently removes the VM for good, although "vm add
overrides a container's tenant and addresses for as long as it keeps its network namespace" (runtimes.md).
`control`: no annotation."""

from rig.box import CONTROL, NEARWIRE, main, run


def case(host):
    host.use_podman()
    host.start_agent()
    host.podman_run("-d", "--name=web", "--network=none", *["--annotation=nearwire/tenant=red"] * (not CONTROL), command=["sleep", "600"])
    pid = run("podman", "inspect", "--format={{.State.Pid}}", "web").stdout.strip()
    run(NEARWIRE, "vm", "add", "web", f"--netns=/proc/{pid}/ns/net", "--tenant=red", "--address=10.1.0.1")
    before = host.vms()
    run(NEARWIRE, "agent", "reload"), run(NEARWIRE, "agent", "reload")
    run("sh", "-ec", f"ip link add v0 up type veth peer v1 netns {pid}; nsenter -t {pid} -n sh -c 'ip link set v1 up; ip a add 10.1.0.1/24 dev v1'")
    print("expected:", before, "\ncame:    ", host.vms())
    return host.vms() == before


main(case)
