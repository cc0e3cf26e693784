#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""On a network with the CNI plugin, a new container gets the address of a checkpointed one. That one's partner must get
an error.

`control` leaves the plugin out of the network.
"""

import functools

from rig.box import CONTROL, run, until
from scenarios.numbered_pair import Pair, main


def case(host):
    host.podman_run = functools.partial(host.podman_run, "--annotation=nearwire/move-seconds=40")
    pair = Pair(host, [] if CONTROL else ["nearwire"]).start()
    file = host.folder / "moved.tar"
    pair.hush(True)
    pair.container("checkpoint", "--compress=none", "--export", file, "sender")
    run("podman", "rm", "sender")
    host.podman_run("-d", "--log-driver=k8s-file", "--ip=10.88.0.11", command=["sleep", "999"], timeout=200)
    end = until(lambda: pair.noted("reader"), "an error", 80, fatal=False)
    print("expected: ConnectionResetError\ncame:    ", end or "nothing in 80 s")
    return end == "ConnectionResetError"


main(case)
