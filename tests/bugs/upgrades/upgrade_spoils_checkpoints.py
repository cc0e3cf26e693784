#!/usr/bin/python3
# Status: open
# Fault: A checkpoint that release 0.4.0 made cannot be restored after an upgrade, and a container that has run through an upgrade cannot be checkpointed.
# Harm: operations
# Rank: 31
# Needs: debian-kernel, release-0.4.0
"""A container under nearwire-runc is checkpointed under 0.4.0 (in $OLD), Nearwire is upgraded, and the container is
restored. That is also a migration to a host that has been upgraded first (U6, U8, M12). The image names the library by
its path in the host's folder, where it has been replaced, so the restore fails and the container's state is lost. With the argument
`late` the upgrade comes before the checkpoint.

`control` does not upgrade.
"""

import os
import sys
import time

from scenarios import redis_pair
from rig.two_vms import CONTROL, NEARWIRE, sh, verdict

PARTS = "bin/nearwire bin/nearwire-runc lib/nearwire/nearwire lib/nearwire/libnearwire.so lib/nearwire/nearwire-loader"


def install(command):
    source = os.path.dirname(os.path.dirname(command))
    sh(f"mkdir -p /opt/nw/bin /opt/nw/lib/nearwire; for f in {PARTS}; do cp {source}/$f /opt/nw/$f.new; mv /opt/nw/$f.new /opt/nw/$f; done")


def upgrade():
    if not CONTROL:
        install(NEARWIRE)
        sh("/opt/nw/bin/nearwire agent reload")


sh("mkdir -p /opt/nw; mount -t tmpfs nw /opt/nw")
install(os.environ["OLD"])
redis_pair.NEARWIRE = "/opt/nw/bin/nearwire"
redis_pair.start("/opt/nw/bin/nearwire-runc")
sh("podman rm -f -t0 client")
if "late" in sys.argv:
    upgrade()
sh("/opt/nw/bin/nearwire vm depart db")
time.sleep(2)
came = {"checkpoint": sh("podman container checkpoint db >/dev/null 2>&1; echo $?")}
if "late" not in sys.argv:
    upgrade()
came["restore"] = sh("podman container restore db >/dev/null 2>&1; echo $?")
print(sh("grep -h Error /var/lib/containers/storage/*-containers/*/userdata/*.log | grep -v tun | head -4"))
print("expected: both give 0\ncame:    ", came)
verdict(set(came.values()) == {"0"})
