#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""A container whose root is on a read-only file system, and which has a folder bound at /dev, runs under
runc. Under nearwire-runc it is not created: "mkdir .../.nearwire: read-only file system". It should run on
TCP.

`control` leaves /dev as the engine's tmpfs.
"""

import shutil

from rig.box import CONTROL, WRAPPER, NotSetUp, main, run


FILES = """mkdir -p root/proc root/dev root/sys root/run devices/pts devices/shm devices/mqueue
           cp /usr/bin/busybox root; mknod -m 666 devices/null c 1 3; mount --bind -o ro root root"""


def case(host):
    host.use_containerd()
    host.start_agent()
    run("sh", "-ec", FILES, cwd=host.folder)
    options = [f"--mount=type=bind,src={host.folder}/devices,dst=/dev,options=rbind:rw"] * (not CONTROL)
    results = []
    for name, runtime in ("plain", shutil.which("runc")), ("wrapped", WRAPPER):
        own = ["--rm", "--runc-binary", runtime, "--cgroup", f"{host.cgroup}/{name}", *options]
        done = run(
            "ctr",
            "run",
            *own,
            "--rootfs",
            host.folder / "root",
            name,
            "/busybox",
            "echo",
            "started",
            check=False,
        )
        results.append((done.returncode, done.stdout + done.stderr))
    print(f"expected, as with runc:   {results[0]}\ncame, with nearwire-runc: {results[1]}")
    if results[0][0] != 0:
        raise NotSetUp("it does not work under runc")
    return results[0] == results[1]


main(case)
