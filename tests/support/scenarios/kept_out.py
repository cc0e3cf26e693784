"""Whether the containers that start now are registered, and hear of each other's crashes."""

import time

from rig.box import PYTHON, run, until
from scenarios.traffic import READER, SENDER


def hears_of_crash(host):
    host.podman_run("-d", "--name=sender", "--ip=10.88.0.10", command=[*PYTHON, SENDER])
    host.podman_run("-d", "--name=reader", command=[*PYTHON, READER, "10.88.0.10"])
    host.await_log("reader", "connected")
    time.sleep(1)
    names = sorted(host.vms())
    run("podman", "kill", "sender")
    ended = until(lambda: "ended" in host.logs("reader"), "", 12, fatal=False)
    print("expected: ['reader', 'sender'], and an error after the bytes that had arrived")
    print(f"came:     {names}, and", host.logs("reader").splitlines()[-1] if ended else "nothing in 12 s")
    return names == ["reader", "sender"] and bool(ended)
