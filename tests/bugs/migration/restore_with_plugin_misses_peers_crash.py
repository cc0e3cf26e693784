#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""On a network with the CNI plugin, a container's peer dies during its move. It must get an error after its restore.

`control` leaves the plugin out of the network.
"""

from rig.box import CONTROL, run, until
from scenarios.numbered_pair import Pair, main


def case(host):
    pair = Pair(host, [] if CONTROL else ["nearwire"]).start()
    file = host.folder / "moved.tar"
    pair.hush(True)
    pair.container("checkpoint", "--compress=none", "--export", file, "reader")
    run("podman", "rm", "reader")
    run("podman", "rm", "--force", "--time=0", "sender")
    pair.container("restore", "--import", file)
    end = until(lambda: pair.noted("reader"), "an error", 30, fatal=False)
    print("expected: ConnectionResetError\ncame:    ", end or "nothing in 30 s")
    return end == "ConnectionResetError"


main(case)
