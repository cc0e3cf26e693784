#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""A container is killed while a second one shares its network (--network container:sender). Podman removes
the link with the first, before its last bytes and its FIN have left. The partner's blocked read gets no
error for as long as the sidecar runs, and the dead container stays in `vm list`.

`control` has no sidecar.
"""

import time

from rig.box import CONTROL, PYTHON, main, run, until
from scenarios.traffic import READER, SENDER


def case(host):
    host.use_podman()
    host.start_agent()
    host.podman_run("-d", "--name=sender", "--ip=10.88.0.10", command=[*PYTHON, SENDER])
    if not CONTROL:
        host.podman_run("-d", "--name=sidecar", "--network=container:sender", command=["sleep", "1000"])
    host.podman_run("-d", "--name=reader", command=[*PYTHON, READER, "10.88.0.10"])
    host.await_log("reader", "connected")
    time.sleep(1)
    run("podman", "kill", "sender")
    began = time.monotonic()
    ended = until(lambda: "ended" in host.logs("reader"), "", 30, fatal=False)
    print("expected: an error, after the bytes that had arrived")
    print(
        f"came after {time.monotonic() - began:.1f} s:",
        host.logs("reader").splitlines()[-1] if ended else "nothing",
    )
    print("registered:", host.vms())
    return bool(ended) and "end of file" not in host.logs("reader")


main(case)
