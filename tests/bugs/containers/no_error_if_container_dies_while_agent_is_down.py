#!/usr/bin/python3
# Status: fixed
# Ringless: Its sender must have bytes left in the kernel, so the stream never leaves TCP.
"""A container is killed while the agent is stopped, as during `systemctl restart nearwire` or a rollout of
the chart. It had bytes left to send, so its FIN never leaves before the engine removes its link. The agent
comes back, and the partner still gets no error: its blocked read never ends.

`control` leaves the agent running.
"""

import os
import time

from rig.box import CONTROL, PYTHON, main, run, until
from scenarios.traffic import READER, SENDER


def case(host):
    host.use_podman()
    host.start_agent()
    host.podman_run("-d", "--name=sender", "--ip=10.88.0.10", command=[*PYTHON, SENDER])
    host.podman_run("-d", "--name=reader", command=[*PYTHON, READER, "10.88.0.10"])
    host.await_log("reader", "connected")
    time.sleep(1)
    if not CONTROL:
        host.stop_agent()
    run("podman", "kill", "sender")
    until(lambda: len(os.listdir("/run/netns")) == 1, "podman to remove the namespace")
    time.sleep(0.5)
    if not CONTROL:
        host.start_agent()
    began = time.monotonic()
    ended = until(lambda: "ended" in host.logs("reader"), "", 30, fatal=False)
    print("expected: an error, after the bytes that had arrived")
    print(
        f"came after {time.monotonic() - began:.1f} s:",
        host.logs("reader").splitlines()[-1] if ended else "nothing",
    )
    print(
        "\n".join(
            line for line in host.agent.output().splitlines() if "vm_not_restored" in line or "reset" in line
        )
    )
    return bool(ended) and "end of file" not in host.logs("reader")


main(case)
