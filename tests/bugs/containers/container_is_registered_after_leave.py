#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""`nearwire agent leave` is to last until it is undone. A container that starts afterwards is registered all the same.

`control` starts it before the command.
"""

from rig.box import CONTROL, NEARWIRE, main, run, until


def case(host):
    host.use_podman()
    host.start_agent()
    CONTROL or run(NEARWIRE, "agent", "leave")
    host.podman_run("-d", "--name=web", command=["sleep", "100"])
    CONTROL and run(NEARWIRE, "agent", "leave")
    came = [list(host.vms())]
    run(NEARWIRE, "agent", "leave", "--undo")
    came.append(list(until(host.vms, "the container")))
    print("expected: [[], ['web']]\ncame:    ", came)
    return came == [[], ["web"]]


main(case)
