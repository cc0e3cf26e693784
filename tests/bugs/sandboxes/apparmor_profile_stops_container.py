#!/usr/bin/python3
# Status: fixed
# Ringless: It checks that a confined program runs as without Nearwire, which needs no ring.
# Needs: debian-kernel
"""A container with an AppArmor profile that was written for its program does not start under nearwire-crun.

Control: the same with plain crun.
"""

import os
import subprocess
import tempfile

from rig.two_vms import CONTROL, NEARWIRE, sh, verdict

os.environ.pop("NEARWIRE_LAB", None)
os.chdir(tempfile.mkdtemp())
sh(
    """mountpoint -q /sys/kernel/security || mount -t securityfs none /sys/kernel/security  # as systemd does
mkdir -p image/bin
printf '[engine]\\ncgroup_manager="cgroupfs"\\nevents_logger="file"\\n[containers]\\nlog_driver="k8s-file"\\n' >/etc/containers/containers.conf
cp /bin/busybox image/bin; tar -C image -c . | podman import -q - localhost/busybox"""
)
PROFILE = """include <tunables/global>
profile service flags=(attach_disconnected) {
  include <abstractions/base>
  network,
  /bin/busybox mr,
}"""
subprocess.run(["apparmor_parser", "--replace", "--skip-cache"], input=PROFILE, text=True, check=True)
runtime = "/usr/bin/crun" if CONTROL else f"{NEARWIRE}-crun"
came = [
    sh(
        f"podman --runtime {runtime} run --security-opt apparmor=service localhost/busybox /bin/busybox echo hello 2>&1; echo status $?"
    )
    for _ in range(2)
]
print("expected: twice", repr("hello\nstatus 0"), "\ncame:    ", *map(repr, came))
print(sh("dmesg | grep DENIED | tail -1", False))
verdict(all(each.endswith("hello\nstatus 0") for each in came))
