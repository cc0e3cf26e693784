#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""A container with no nearwire/enabled is restored on a host that keeps containers out.

`control` starts it there anew.
"""

from pathlib import Path

from rig.box import CONTROL, main
from scenarios.restarting_move import export, prepare, restore


def case(host):
    def start():
        host.podman_run("-d", "--name=db", command=["sleep", "600"])

    prepare(host)
    start()
    export(host, "db")
    Path("/etc/nearwire/agent.toml").write_text("[containers]\nby_default = false\n")
    start() if CONTROL else restore(host)
    print("expected: {}\ncame:    ", host.vms())
    return not host.vms()


main(case, seconds=400)
