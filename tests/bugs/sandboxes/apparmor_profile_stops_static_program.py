#!/usr/bin/python3
# Status: fixed
# Ringless: It checks that a confined program runs as without Nearwire, which needs no ring.
# Needs: debian-kernel
"""A static or Go program that gets its AppArmor profile at its exec (aa-exec, aa_change_onexec) does not
start.

Control: the same command outside Nearwire.
"""

import shutil
import subprocess
import tempfile
from pathlib import Path

from rig.two_vms import CONTROL, NEARWIRE, sh, verdict

sh("mountpoint -q /sys/kernel/security || mount -t securityfs none /sys/kernel/security")
program = shutil.copy("/bin/busybox", tempfile.mkdtemp())
PROFILE = f"""include <tunables/global>
profile service {{
  include <abstractions/base>
  network,
  {program} mr,
  {Path(NEARWIRE).parents[1]}/lib/** r,  # as abstractions/base allows for the package's /usr/lib
  {Path(NEARWIRE).parents[1]}/lib/**.so* mr,
}}"""
subprocess.run(["apparmor_parser", "--replace", "--skip-cache"], input=PROFILE, text=True, check=True)
command = [NEARWIRE, "run", "--"] * (not CONTROL) + [
    "aa-exec",
    "-p",
    "service",
    "--",
    program,
    "echo",
    "hello",
]
results = [subprocess.run(command, capture_output=True, text=True) for _ in range(5)]
came = [(each.returncode, each.stdout + each.stderr) for each in results]
print("expected: 5 times", (0, "hello\n"), "\ncame:    ", *came)
print(sh("dmesg | grep DENIED | tail -1", False))
verdict(came == [(0, "hello\n")] * 5)
