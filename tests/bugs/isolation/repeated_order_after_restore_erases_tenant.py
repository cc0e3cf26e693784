#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""db has the operator's tenant red. It is checkpointed and restored, the operator repeats `vm add --tenant red`, and it
restarts. The tenant must outlast that.

`control` does not repeat the command. A stand-in takes the place of CRIU.
"""

from rig.box import CONTROL, NEARWIRE, WRAPPER, main, run
from scenarios import restarting_move
from scenarios.tenants import Steps


def case(host):
    def give():
        run(NEARWIRE, "vm", "add", "db", "--netns", host.ask("vm", "list")[0]["netns"], "--tenant=red")

    def podman(*words):
        run("podman", "--runtime", WRAPPER, *words, "db", timeout=300)

    check = Steps()
    restarting_move.prepare(host)
    host.podman_run("-d", "--log-driver=k8s-file", "--name=db", command=["sleep", "600"], timeout=200)
    give()
    podman("container", "checkpoint"), podman("container", "restore")
    check("after the restore", restarting_move.tenants(host), ["red"])
    CONTROL or give()
    podman("restart", "-t0")
    check("after the restart", restarting_move.tenants(host), ["red"])
    return check


main(case, seconds=400)
