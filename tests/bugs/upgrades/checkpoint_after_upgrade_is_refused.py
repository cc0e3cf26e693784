#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel, release-0.5.0
# Seconds: 900
"""Redis and a client that counts talk on rings under 0.5.0. Redis is checkpointed, Nearwire is upgraded, and Redis is restored.
The client has then run through the upgrade, and its checkpoint was refused.

The count must go on with no gap after each restore, and the installation must stay whole and read-only to the client.
"""

import os

from rig.two_vms import NEARWIRE, sh, verdict, within
from scenarios import redis_pair
from scenarios.upgraded_container import INSTALLED, install, start_under_release


def counts():
    return sh("podman logs client").split()


def has_come_back(name):
    sh(f"podman container restore --tcp-established {name}")
    before = len(counts())
    within(200, lambda: len(counts()) > before + 5)
    came = counts()
    return len(came) > before + 5 and came == [str(count + 1) for count in range(len(came))]


start_under_release()
assert within(120, lambda: " shm " in sh(f"{INSTALLED} ss"))
redis_pair.make_client_patient()
sh("podman container checkpoint --tcp-established db")
sh(f"{INSTALLED} agent drain"), install(NEARWIRE), sh(f"{INSTALLED} agent reload && {INSTALLED} agent undrain")
parts = sh("cd /opt/nw/lib/nearwire && cksum $(ls -A)")
came = {"server": has_come_back("db")}
came["client"] = os.system("podman container checkpoint --tcp-established client") == 0 and has_come_back("client")
came["whole"] = sh("cd /opt/nw/lib/nearwire && cksum $(ls -A)") == parts
mounts = sh("grep /dev/nearwire/ /proc/$(podman inspect --format={{.State.Pid}} client)/mounts", False).splitlines()
came["read-only"] = [each.split()[3][:3] for each in mounts] == ["ro,"] * 2
print(sh("grep -h Error /var/lib/containers/storage/*-containers/*/userdata/*.log | grep -v tun | head -4"))
print("expected: all true\ncame:    ", came)
verdict(all(came.values()))
