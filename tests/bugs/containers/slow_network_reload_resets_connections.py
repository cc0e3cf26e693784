#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""`podman network reload` resets a running container's connections if over 1.4 s pass between its DEL and its
ADD. Here a plugin of the chain takes 3 s before it makes the link again.

`control` leaves Nearwire's plugin out.
"""

from pathlib import Path

import cni_network_reload_resets_connections as quick
from rig.box import main

SLOW = """#!/usr/bin/python3
import json, os, sys, time
if os.environ["CNI_COMMAND"] == "VERSION":
    print(json.dumps({"cniVersion": "0.4.0", "supportedVersions": ["0.4.0"]}))
elif os.environ["CNI_COMMAND"] == "ADD":
    time.sleep(3 * os.path.exists("%s/reloading"))
    print(json.dumps({"cniVersion": "0.4.0"}))
"""


def case(host):
    host.link_plugins()
    plugin = Path("/opt/cni/bin/slow")
    plugin.write_text(SLOW % host.shared)
    plugin.chmod(0o755)
    return quick.case(host, first_plugins=[{"type": "slow"}])


main(case)
