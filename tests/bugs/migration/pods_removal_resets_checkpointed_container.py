#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""podman moves a pod's container by `checkpoint --export` and `restore --import --pod`. The infra container is never
dumped, and its end must not count as a crash. docs/migration.md gives
the partners 15 minutes.

`plain` uses runc. `control` gives the container no pod.
"""

import shutil
import time
from pathlib import Path

from rig.box import CONTROL, WRAPPER, run
from rig.verdict import PLAIN
from scenarios.numbered_pair import Pair, main

PAUSE = "localhost/pause:1"


def make_pod(host):
    podman = ["podman", "--runtime", shutil.which("runc") if PLAIN else WRAPPER, "pod"]
    infra = [f"--infra-image={PAUSE}", "--infra-command=/busybox sleep 999"]
    run(*podman, "create", "--name=shop", "--ip=10.88.0.10", "--mac-address=02:00:00:00:00:10", "--share=net", "--share-parent=false", f"--cgroup-parent={host.cgroup}", *infra)
    return run(*podman, "start", "shop").stdout.strip()


def case(host):
    pair = Pair(host)
    run("podman", "load", "--input", host.image(PAUSE, {"busybox": Path("/bin/busybox").read_bytes()}))
    archive = host.folder / "reader.tar"
    if not CONTROL:
        make_pod(host)
    pair.start(*[] if CONTROL else ["--pod=shop"])
    pair.hush(True)
    pair.container("checkpoint", "--compress=none", "--export", archive, "reader")
    run("podman", *["rm", "reader"] if CONTROL else ["pod", "rm", "--force", "--time=0", "shop"])
    time.sleep(5)
    pair.container("restore", "--import", archive, *[] if CONTROL else ["--pod", make_pod(host)])
    pair.hush(False)
    notes = pair.finish(20)
    print("expected: every line is read, and then the end of the file\ncame:    ", notes)
    return notes["sender"] == "closed" and notes["reader"] == "end of file"


main(case)
