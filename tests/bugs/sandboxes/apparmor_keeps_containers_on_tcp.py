#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""On Debian 12 as it is installed, with AppArmor, the README's two Redis containers never use shared
memory.

Control: the same with --security-opt apparmor=unconfined.
"""

import atexit
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from rig.two_vms import CONTROL, NEARWIRE, sh, verdict, within

os.environ.pop("NEARWIRE_LAB", None)
os.chdir(tempfile.mkdtemp())
sh(
    """mountpoint -q /sys/kernel/security || mount -t securityfs none /sys/kernel/security  # as systemd does
mkdir image image/tmp
printf '[engine]\\ncgroup_manager="cgroupfs"\\nevents_logger="file"\\n[containers]\\nlog_driver="k8s-file"\\n' >/etc/containers/containers.conf
cp -L --parents /usr/bin/redis-server /usr/bin/redis-benchmark $(ldd /usr/bin/redis-server /usr/bin/redis-benchmark | grep -o '\\s/[^ ]*' | sort -u) image
tar -C image -c . | podman import -q - localhost/redis"""
)
agent = subprocess.Popen([NEARWIRE, "agent"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
atexit.register(lambda: (sh("podman kill --all >/dev/null 2>&1", False), agent.kill()))
assert within(30, Path("/run/nearwire/agent/control.sock").exists)
run = f"podman --runtime {NEARWIRE}-crun run -d" + " --security-opt apparmor=unconfined" * CONTROL
sh(f"{run} --name db --ip 10.88.0.10 localhost/redis /usr/bin/redis-server --protected-mode no")
assert within(60, lambda: "Ready to accept" in sh("podman logs db"))
sh(f"{run} --name client localhost/redis /usr/bin/redis-benchmark -h 10.88.0.10 -t get -n 1000000000")


def totals():
    return json.loads(sh(f"{NEARWIRE} status --json"))["totals"]


within(30, lambda: time.sleep(2) or totals()["shm_bytes"] > 100_000)
on_rings = totals()["shm_bytes"]
print(sh(f"{NEARWIRE} status; {NEARWIRE} ss | head -3"))
print(
    "profile:",
    sh("cat /proc/$(pgrep -n redis-bench)/attr/current"),
    "| doctor's status:",
    sh(f"{NEARWIRE} doctor >/dev/null; echo $?"),
)
print("last denial, with its serial number:", sh("dmesg | grep DENIED | tail -1", False) or "none")
assert len(sh(f"{NEARWIRE} ss").splitlines()) > 50, "the benchmark does not run"
print(f"expected: most bytes in shared memory\ncame:     {on_rings} bytes in shared memory")
verdict(on_rings > 0)
