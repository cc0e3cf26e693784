#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""docs/tenants.md promises that a tenant from `vm add` outlasts restarts, and that a new container with that one's name
gets a tenant of its own. `podman rename` makes a container's name differ from its VM's.

`control` checks the same promises with no renaming.
"""

from rig.box import CONTROL, NEARWIRE, main, run
from scenarios.tenants import Steps


def case(host):
    def start(name):
        host.podman_run("-d", f"--name={name}", command=["sleep", "600"])

    def vm_of(name):
        address = run("podman", "inspect", "--format={{.NetworkSettings.IPAddress}}", name).stdout.strip()
        return next(vm for vm in host.ask("vm", "list") if address in vm["addresses"])

    def give(name, tenant):
        vm = vm_of(name)
        run(NEARWIRE, "vm", "add", vm["name"], "--netns", vm["netns"], "--tenant", tenant)

    def tenant(name):
        return {shared: "shared", "red": "red"}.get(vm_of(name)["tenant"], "its own")

    def podman(*commands):
        for command in commands:
            run("podman", *command.split())

    check = Steps()
    host.start_agent(), host.use_podman()
    start("other")
    shared = vm_of("other")["tenant"]

    start("a"), give("a", "red")
    podman("rm -ft0 a" if CONTROL else "rename a old-a")
    start("a")
    check("a replacement beside the renamed one", tenant("a"), "its own")

    start(first := "b" if CONTROL else "next-b"), give(first, "red")
    CONTROL or podman("rename next-b b", "stop -t0 b", "start b")
    podman("rm -ft0 b"), start("b")
    check("a replacement under the later name", tenant("b"), "its own")

    start("c")
    podman("rm -ft0 c" if CONTROL else "rename c old-c")
    start("c"), give("c", "red")
    if not CONTROL:
        run(NEARWIRE, "agent", "reload"), run(NEARWIRE, "agent", "leave"), run(NEARWIRE, "agent", "leave", "--undo")
        check("the one that had the name before", tenant("old-c"), "shared")
        podman("rm -ft0 old-c")
    podman("rm -ft0 c"), start("c")
    check("a replacement of one whose VM had a number", tenant("c"), "its own")

    start(first := "old-d" if CONTROL else "d"), give(first, "red")
    podman(f"stop -t0 {first}")
    CONTROL or podman("rename d old-d")
    start("d"), give("d", shared)
    podman("start old-d", "stop -t0 d", "start d")
    check("the renamed one, once its namesake has been let out", tenant("old-d"), "red")
    check("that namesake", tenant("d"), "shared")
    return check


main(case, seconds=550)
