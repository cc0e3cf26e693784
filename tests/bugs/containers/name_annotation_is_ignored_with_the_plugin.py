#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""`nearwire/name` gives a VM its name. On a network that chains the CNI plugin it is ignored with no warning, so `tcp.vms`
and the `vm` commands do not find the VM.

`control` leaves the plugin out.
"""

import json
from pathlib import Path

from rig.box import CONTROL, main


def case(host):
    ipam = {"type": "host-local", "ranges": [[{"subnet": "10.31.0.0/24"}]]}
    plugins = [{"type": "bridge", "bridge": "shop", "ipam": ipam}] + [{"type": "nearwire"}] * (not CONTROL)
    network = {"cniVersion": "0.4.0", "name": "shop", "plugins": plugins}
    Path("/etc/cni/net.d/shop.conflist").write_text(json.dumps(network))
    host.use_podman("cni")
    host.start_agent()
    host.podman_run("-d", "--name=blue", "--network=shop", "--annotation=nearwire/name=db", command=["sleep", "100"])
    print("expected: ['db']\ncame:    ", came := list(host.vms()))
    return came == ["db"]


main(case)
