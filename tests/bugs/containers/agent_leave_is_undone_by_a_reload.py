#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""`nearwire agent leave` removes every VM, and is promised to last until it is undone or the machine
restarts. After a reload, or any replacement of the worker, each running container is registered again.

`control` leaves the reload out.
"""

import time

from rig.box import CONTROL, NEARWIRE, main, run, until


def case(host):
    host.use_podman()
    host.start_agent()
    host.podman_run("-d", "--name=web", command=["sleep", "100"])
    until(host.vms, "the container")
    run(NEARWIRE, "agent", "leave")
    if not CONTROL:
        run(NEARWIRE, "agent", "reload")
    time.sleep(1)
    print("expected: no VM\ncame:    ", host.vms() or "no VM")
    return not host.vms()


main(case)
