#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""`podman network disconnect` takes an address from a running container, but the agent keeps it for that VM.
The next container that podman gives the address is refused ("belongs to old"), with a line on the standard error
of `podman run`. It is not registered, even after the old container has been removed. When it is killed with
bytes left to send, its partner's read never ends (F1, F6, K8; it is none of the cases of K9).

`control` removes the old container in place of disconnecting it.
"""

import time

from rig.box import CONTROL, PYTHON, main, run, until
from scenarios.traffic import READER, SENDER


def case(host):
    host.use_podman()
    host.start_agent()
    host.podman_run("-d", "--name=old", "--ip=10.88.0.10", command=["sleep", "600"])
    run("podman", *(["rm", "-f", "-t0", "old"] if CONTROL else ["network", "disconnect", "podman", "old"]))
    started = host.podman_run("-d", "--name=sender", "--ip=10.88.0.10", command=[*PYTHON, SENDER])
    host.podman_run("-d", "--name=reader", command=[*PYTHON, READER, "10.88.0.10"])
    host.await_log("reader", "connected")
    time.sleep(1)
    print("podman run said:", repr(started.stderr), "\nregistered:", host.vms())
    run("podman", "kill", "sender")
    began = time.monotonic()
    ended = until(lambda: "ended" in host.logs("reader"), "", 25, fatal=False)
    print("expected: an error, after the bytes that had arrived")
    print(f"came after {time.monotonic() - began:.1f} s:", host.logs("reader").splitlines()[-1] if ended else "nothing")
    return bool(ended)


main(case)
