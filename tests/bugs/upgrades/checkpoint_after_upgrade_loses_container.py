#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a change of the installation does to agents and programs, which needs no ring.
"""Nearwire is installed anew under a running container, which is then checkpointed. CRIU ends the container, and cannot
restore the image, which names a deleted file. Here a stand-in for runc only notes the container's mounts, of which none may be deleted.

`control` installs nothing.
"""

import json
import os
import shutil
from pathlib import Path

from rig import box
from rig.box import CONTROL, NEARWIRE, main, run

RUNC = '#!/bin/sh\n[ "$1" = checkpoint ] && exec cp /proc/{}/mountinfo /run/mounts\nexec {} "$@"\n'


def case(host):
    prefix = host.folder / "usr"
    for part in "bin", "lib/nearwire":
        (prefix / part).mkdir(parents=True)
    for part in "bin/nearwire", "bin/nearwire-runc", "lib/nearwire/libnearwire.so", "lib/nearwire/nearwire-loader":
        shutil.copy2(Path(NEARWIRE).parents[1] / part, prefix / part)
    box.WRAPPER = prefix / "bin/nearwire-runc"
    host.use_podman()
    host.start_agent()
    container = host.podman_run("-d", "--name=db", command=["sleep", "100"]).stdout.strip()
    if not CONTROL:
        os.rename(shutil.copy2(NEARWIRE, prefix / "new"), prefix / "bin/nearwire")
    pid = json.loads(run("runc", "state", container).stdout)["pid"]
    (prefix / "runc").write_text(RUNC.format(pid, shutil.which("runc")))
    (prefix / "runc").chmod(0o755)
    done = run(box.WRAPPER, "checkpoint", container, env={"PATH": f"{prefix}:/usr/bin"}, check=False)
    mounts = [each.split() for each in Path("/run/mounts").read_text().splitlines()] if done.returncode == 0 else []
    came = [(each[3].endswith("deleted"), each[5][:15]) for each in mounts if "/nearwire/" in each[4]]
    expected = [(False, "ro,nosuid,nodev")] * 2
    print(f"{done.stderr}expected: {expected}\ncame:     {came}")
    return came == expected


main(case)
