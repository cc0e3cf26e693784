#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""A container gets the tenant red on one host and blue on the next, and moves back. Two state folders play the hosts.

`control` gives no tenant on the first host.
"""

from rig.box import CONTROL, NEARWIRE, main, run
from scenarios.restarting_move import export, prepare, restore, tenants


def case(host):
    def give(tenant):
        run(NEARWIRE, "vm", "add", "db", "--netns", host.ask("vm", "list")[0]["netns"], "--tenant", tenant)

    def move(*change):
        export(host, "db")
        host.stop_agent()
        for folder in "/run/nearwire", "/var/lib/nearwire":
            run(*change, folder)
        host.start_agent()
        restore(host)

    prepare(host)
    host.podman_run("-d", "--name=db", command=["sleep", "600"])
    CONTROL or give("red")
    move("mount", "--mkdir", "-t", "tmpfs", "other")
    give("blue")
    move("umount", "--lazy")
    print("expected: ['blue']\ncame:    ", tenants(host))
    return tenants(host) == ["blue"]


main(case, seconds=500)
