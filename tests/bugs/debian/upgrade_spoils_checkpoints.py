#!/usr/bin/python3
# Open: this test is expected to fail.
"""A container under nearwire-runc is checkpointed under 0.3.0 (in $OLD, needs_0_3_0=True), Nearwire is upgraded, and the container is
restored. That is also a migration to a host that has been upgraded first (U6, U8, M12). The image names the library by
its path in the host's folder, where it has been replaced, so the restore fails and the container's state is lost. With the argument
`late` the upgrade comes before the checkpoint.

`control` does not upgrade.
"""

import os
import sys
import time

import redis_pair
from guest import CONTROL, NEARWIRE, emulate, sh, verdict

if "IS_EMULATED" not in os.environ:
    sys.argv.append(os.environ["OLD"])
emulate()
PARTS = "bin/nearwire bin/nearwire-runc lib/nearwire/nearwire lib/nearwire/libnearwire.so lib/nearwire/nearwire-loader"


def install(command):
    source = os.path.dirname(os.path.dirname(command))
    sh(f"mkdir -p /opt/nw/bin /opt/nw/lib/nearwire; for f in {PARTS}; do cp {source}/$f /opt/nw/$f.new; mv /opt/nw/$f.new /opt/nw/$f; done")


def upgrade():
    if not CONTROL:
        install(NEARWIRE)
        sh("/opt/nw/bin/nearwire agent reload")


sh("mkdir -p /opt/nw; mount -t tmpfs nw /opt/nw")
install(sys.argv[-1])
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
