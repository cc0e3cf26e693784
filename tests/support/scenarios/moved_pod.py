"""A container is checkpointed in one podman pod, and restored in another."""

import shutil
import time
from pathlib import Path

from rig.box import WRAPPER, run
from rig.verdict import PLAIN
from scenarios.numbered_pair import Pair

PAUSE = "localhost/pause:1"


def make_pod(host):
    podman = ["podman", "--runtime", shutil.which("runc") if PLAIN else WRAPPER, "pod"]
    infra = [f"--infra-image={PAUSE}", "--infra-command=/busybox sleep 999"]
    run(*podman, "create", "--name=shop", "--ip=10.88.0.10", "--mac-address=02:00:00:00:00:10", "--share=net", "--share-parent=false", f"--cgroup-parent={host.cgroup}", *infra)
    return run(*podman, "start", "shop").stdout.strip()


def move(host, in_pod=True, new_pods_wait=0, has_sidecar=False):
    pair = Pair(host)
    run("podman", "load", "--input", host.image(PAUSE, {"busybox": Path("/bin/busybox").read_bytes()}))
    archive = host.folder / "reader.tar"
    if in_pod:
        make_pod(host)
    pair.start(*[] if not in_pod else ["--pod=shop"])
    if has_sidecar:
        host.podman_run("-d", "--log-driver=k8s-file", "--pod=shop", command=["sleep", "999"], plain=PLAIN, timeout=200)
    pair.hush(True)
    pair.container("checkpoint", "--compress=none", "--export", archive, "reader")
    run("podman", *["rm", "reader"] if not in_pod else ["pod", "rm", "--force", "--time=0", "shop"])
    time.sleep(5)
    place = ["--pod", make_pod(host)] if in_pod else []
    time.sleep(new_pods_wait)
    pair.container("restore", "--import", archive, *place)
    pair.hush(False)
    notes = pair.finish(20)
    print("expected: every line is read, and then the end of the file\ncame:    ", notes)
    return notes["sender"] == "closed" and notes["reader"] == "end of file"
