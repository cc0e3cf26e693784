#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""A --network none container db is wired by hand and gets the tenant red by `vm add`. It is deleted. A new container db
names blue, is wired, and is added by a plain `vm add`. It must not be in red.

`control`: the first one has another name.
"""
from rig.box import CONTROL, NEARWIRE, main, run
from scenarios.tenants import Steps


def case(host):
    def start(name, tenant, *more):
        host.podman_run("-d", f"--name={name}", "--network=none", f"--annotation=nearwire/tenant={tenant}", command=["sleep", "600"])
        pid = run("podman", "inspect", "--format={{.State.Pid}}", name).stdout.strip()
        run("ip", "link", "add", tenant, "up", "type", "veth", "peer", "eth0", "netns", pid)
        run("nsenter", "-t", pid, "-n", "sh", "-ec", "ip link set eth0 up; ip a add 10.1.0.1/24 dev eth0")
        print(run(NEARWIRE, "vm", "add", name, f"--netns=/proc/{pid}/ns/net", f"--pid={pid}", *more).stderr, end="")
        return [vm["tenant"] for vm in host.ask("vm", "list")]

    check = Steps()
    host.use_podman(), host.start_agent()
    first = "other" if CONTROL else "db"
    check("the first", start(first, "red", "--tenant=red"), ["red"])
    run("podman", "rm", "-ft0", first)
    check("the second", start("db", "blue"), ["blue"])
    return check


main(case, seconds=200)
