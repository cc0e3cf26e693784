#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""The agent runs throughout, and its state folder is put back from a backup that is older than a container (with
the argument `emptied`, the folder is only emptied). A7 says that nothing needs doing unless the supervisor is
lost too, and the agent does keep the VM. But the runtime finds no file under containers/, so at the container's end it
tells the agent nothing (Enrolments::withdraw returns early). The partner's read never ends (F1), the dead VM stays in
`vm list`, and each later container with that address is refused.

`control` leaves the folder alone.
"""

import sys
import time

from rig.box import CONTROL, PYTHON, main, run, until
from scenarios.traffic import READER, SENDER


def case(host):
    host.use_podman()
    host.start_agent()
    host.podman_run("-d", "--name=reader", command=[*PYTHON, READER, "10.88.0.10"])
    back_up = "tar", "-C", "/run/nearwire/agent", "-cf", "/run/backup.tar", "."
    until(lambda: run(*back_up, check=False).returncode == 0, "a backup that meets no write")
    host.podman_run("-d", "--name=sender", "--ip=10.88.0.10", command=[*PYTHON, SENDER])
    host.await_log("reader", "connected")
    if not CONTROL:
        run("sh", "-ec", "rm -rf /run/nearwire/agent/*")
        if "emptied" not in sys.argv:
            run("tar", "-C", "/run/nearwire/agent", "-xf", "/run/backup.tar")
    time.sleep(4)
    print("registered before:", host.vms())
    run("podman", "kill", "sender")
    began = time.monotonic()
    ended = until(lambda: "ended" in host.logs("reader"), "", 20, fatal=False)
    print("expected: an error, after the bytes that had arrived")
    print(f"came after {time.monotonic() - began:.1f} s:", host.logs("reader").splitlines()[-1] if ended else "nothing")
    print("registered after:", host.vms())
    return bool(ended)


main(case)
