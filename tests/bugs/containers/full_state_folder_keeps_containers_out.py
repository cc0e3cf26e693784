#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""The state folder's disk is full. The agent works on, and takes `vm add`, but no container that starts is registered. When
one is killed, its partner's read never ends.

`control` does not fill the disk.
"""

from rig.box import CONTROL, main, run
from scenarios.kept_out import hears_of_crash


def case(host):
    host.use_podman()
    run("sh", "-ec", "mkdir -p /run/nearwire/agent; mount -t tmpfs -o size=4m tmpfs /run/nearwire/agent")
    host.start_agent()
    CONTROL or run("cp", "/dev/zero", "/run/nearwire/agent/filler", check=False)
    return hears_of_crash(host)


main(case)
