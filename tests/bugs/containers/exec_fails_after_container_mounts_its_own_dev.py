#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""A container with CAP_SYS_ADMIN mounts a /dev of its own, as entry points that start udev do. That hides
/dev/nearwire. The wrapper trusts config.json and does not look: `podman exec` of a static or Go program then fails to
start, since it is run by a launcher that is not there, and each dynamic one prints the linker's complaint (K2, K3). Health
checks go the same way.

`control` uses plain runc.
"""

from rig.box import CONTROL, main, run

ENTRY = """mkdir /tmp/dev; mount -t tmpfs dev /tmp/dev; mknod -m 666 /tmp/dev/null c 1 3
mount --move /tmp/dev /dev; echo ready; exec sleep 600"""


def case(host):
    host.use_podman()
    host.start_agent()
    host.podman_run("-d", "--name=c", "--cap-add=SYS_ADMIN,MKNOD", command=["sh", "-ec", ENTRY], plain=CONTROL)
    host.await_log("c", "ready")
    right = True
    for command in ["/usr/bin/busybox", "echo", "hello"], ["/usr/bin/echo", "hello"]:
        done = run("podman", "exec", "c", *command, check=False)
        came = done.returncode, done.stdout, done.stderr
        print(f"{command[0]}: expected (0, 'hello\\n', ''), came {came}")
        right &= came == (0, "hello\n", "")
    return right


main(case)
