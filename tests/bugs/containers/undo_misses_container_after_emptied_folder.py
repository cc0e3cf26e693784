#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""A leave lasts until `--undo`. The agent still has the container's enrolments, but never writes them back, and
is_still_attached (src/agent/daemon/containers.cpp) refuses a runtime's enrolment whose path is not under /proc.

`control` keeps the folder.
"""

import shutil
import time

from rig.box import CONTROL, NEARWIRE, main, run


def case(host):
    host.start_agent(), host.use_podman()
    host.podman_run("-d", "--name=db", command=["sleep", "600"])
    if not CONTROL:
        shutil.rmtree("/run/nearwire/agent")
    time.sleep(4)
    assert "db" in host.vms()
    run(NEARWIRE, "agent", "leave"), run(NEARWIRE, "agent", "leave", "--undo")
    time.sleep(3)
    print(f"expected: ['db']\ncame:     {list(host.vms())}")
    return "db" in host.vms()


main(case, seconds=400)
