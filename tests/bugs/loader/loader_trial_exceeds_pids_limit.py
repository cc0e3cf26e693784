#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
# Needs: debian-kernel
"""Where AppArmor is active, as on Debian 12, starting Go or static programs near a pids limit makes fork
fail.

Control: the same outside Nearwire.
"""

import os
import subprocess
from pathlib import Path

from rig.two_vms import CONTROL, NEARWIRE, PYTHON, line, verdict

WORKERS, LIMIT = 20, 22
PARENT = """import os, sys
open(sys.argv[1] + "/cgroup.procs", "w").write("0")
started = []
try:
    while len(started) < int(sys.argv[2]): started.append(os.posix_spawn("/bin/busybox", ["sleep", "99"], os.environ))
    print("all started")
except OSError as error: print(f"{error.strerror} after {len(started)}")"""
Path("/sys/fs/cgroup/cgroup.subtree_control").write_text("+pids")
came = []
for turn in range(10):
    group = Path(f"/sys/fs/cgroup/workers{os.getpid()}-{turn}")
    group.mkdir(), (group / "pids.max").write_text(str(LIMIT))
    parent = subprocess.Popen(
        [NEARWIRE, "run", "--"] * (not CONTROL) + [*PYTHON, PARENT, group, str(WORKERS)],
        stdout=subprocess.PIPE,
    )
    came.append(line(parent))
    (group / "cgroup.kill").write_text("1"), parent.wait()
print(
    f"expected: a parent starts {WORKERS} workers under pids.max={LIMIT}, 10 times\ncame:    ",
    *came,
    sep="\n  ",
)
verdict(came == ["all started"] * 10)
