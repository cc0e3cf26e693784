#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""A container has its tenant from `vm add`, and is checkpointed after `agent leave`. Another host restores it in the
common tenant.

`control` has no leave.
"""

from rig.box import CONTROL, NEARWIRE, main, run, until
from scenarios.restarting_move import export, prepare, restore, tenants


def case(host):
    prepare(host)
    host.podman_run("-d", "--name=db", command=["sleep", "600"])
    run(NEARWIRE, "vm", "add", "db", "--netns", host.ask("vm", "list")[0]["netns"], "--tenant=red")
    until(lambda: run("grep", '"red"', "/run/nearwire/agent/state.json", check=False).stdout, "the export", 60)
    CONTROL or run(NEARWIRE, "agent", "leave")
    export(host, "db")
    host.stop_agent()
    run("rm", "-rf", "/run/nearwire", "/var/lib/nearwire")
    host.start_agent()
    restore(host)
    print("expected: ['red']\ncame:    ", tenants(host))
    return tenants(host) == ["red"]


main(case, seconds=500)
