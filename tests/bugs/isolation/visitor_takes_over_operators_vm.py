#!/usr/bin/python3
# Status: fixed
# Ringless: It checks who may use the agent, and how it files their VMs, which needs no ring.
"""The operator adds the namespace db-1 as the VM `db-1`. A container `db` runs there and ends. `control`: it is called `job`."""

from rig.box import CONTROL, NEARWIRE, main, run


def case(host):
    def vms():
        return [(vm["name"], vm["addresses"], vm["tenant"]) for vm in host.ask("vm", "list")]

    host.use_podman()
    host.start_agent()
    run("sh", "-ec", "ip netns add db-1; ip link add v0 up type veth peer v1 netns db-1; ip -n db-1 link set v1 up; ip -n db-1 a add 10.1.0.1/24 dev v1")
    run(NEARWIRE, "vm", "add", "db-1", "--netns=/run/netns/db-1")
    seen = [vms()]
    host.podman_run("-d", "--name=" + ("job" if CONTROL else "db"), "--network=ns:/run/netns/db-1", command=["sleep", "600"])
    seen.append(vms())
    run("podman", "rm", "-fat0")
    seen.append(vms())
    print(*seen, sep="\n")
    return seen[0] == seen[1] == seen[2]


main(case)
