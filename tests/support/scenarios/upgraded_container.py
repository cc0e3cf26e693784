"""A container of an earlier release (in $OLD) is checkpointed and restored, with an upgrade on the way."""

import os
import time
from pathlib import Path

import harness
from rig.two_vms import CONTROL, NEARWIRE, sh, verdict
from scenarios import redis_pair

INSTALLED = "/opt/nw/bin/nearwire"
PARTS = "bin/nearwire bin/nearwire-runc lib/nearwire/nearwire lib/nearwire/libnearwire.so lib/nearwire/nearwire-loader"
PUT_IN_PLACE = Path(harness.__file__).resolve().parents[2] / "packaging/put-in-place"


def install(command):
    source = Path(command).parents[1]
    sh(f"mkdir -p /opt/nw/stage/opt/nw && cd {source} && cp --parents {PARTS} /opt/nw/stage/opt/nw")
    sh(f"{PUT_IN_PLACE} /opt/nw/stage ''")


def upgrade():
    if not CONTROL:
        install(NEARWIRE)
        sh(f"{INSTALLED} agent reload")


def start_under_release():
    sh("mkdir -p /opt/nw; mount -t tmpfs nw /opt/nw")
    install(os.environ["OLD"])
    redis_pair.NEARWIRE = INSTALLED
    redis_pair.start(f"{INSTALLED}-runc")


def main():
    start_under_release()
    sh("podman rm -f -t0 client")
    sh(f"{INSTALLED} vm depart db")
    time.sleep(2)
    came = {"checkpoint": sh("podman container checkpoint db >/dev/null 2>&1; echo $?")}
    upgrade()
    came["restore"] = sh("podman container restore db >/dev/null 2>&1; echo $?")
    print(sh("grep -h Error /var/lib/containers/storage/*-containers/*/userdata/*.log | grep -v tun | head -4"))
    print("expected: both give 0\ncame:    ", came)
    verdict(set(came.values()) == {"0"})
