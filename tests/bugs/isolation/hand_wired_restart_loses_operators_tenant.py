#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""The container db names the tenant red, has --network none, and is wired by hand. The operator overrides its tenant with
`vm add db --tenant green`. It restarts, is wired again, and is added by `vm add db`. The override must outlast that.

`control`: it names no tenant.
"""
from rig.box import CONTROL, NEARWIRE, WRAPPER, main, run
from scenarios.tenants import Steps


def case(host):
    def wire_and_add(link, *more):
        pid = run("podman", "inspect", "--format={{.State.Pid}}", "db").stdout.strip()
        run("ip", "link", "add", link, "up", "type", "veth", "peer", "eth0", "netns", pid)
        run("nsenter", "-t", pid, "-n", "sh", "-ec", "ip link set eth0 up; ip a add 10.1.0.1/24 dev eth0")
        print(run(NEARWIRE, "vm", "add", "db", f"--netns=/proc/{pid}/ns/net", f"--pid={pid}", *more).stderr, end="")
        return [vm["tenant"] for vm in host.ask("vm", "list")]

    check = Steps()
    host.use_podman(), host.start_agent()
    choice = [] if CONTROL else ["--annotation=nearwire/tenant=red"]
    host.podman_run("-d", "--name=db", "--network=none", *choice, command=["sleep", "600"])
    check("with the override", wire_and_add("v0", "--tenant=green"), ["green"])
    run("podman", "--runtime", WRAPPER, "restart", "-t0", "db")
    check("after the restart", wire_and_add("v1"), ["green"])
    return check


main(case, seconds=200)
