#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""`podman network disconnect` frees a container's address, and a second container is given it. When the
first container later stops, the agent resets the healthy connections to the second one.

`control` leaves the first container running.
"""

import time

from rig.box import CONTROL, PYTHON, main, run
from scenarios.traffic import ECHO_ONE, TWO_WORDS


ASK = """
import os, socket, time
peer = socket.create_connection(("10.88.0.10", 7000), 5)
""" + TWO_WORDS


def case(host):
    host.use_podman()
    host.start_agent()
    host.podman_run("-d", "--name=old", "--ip=10.88.0.10", command=["sleep", "1000"])
    run("podman", "network", "disconnect", "podman", "old")
    host.podman_run("-d", "--name=new", "--ip=10.88.0.10", command=[*PYTHON, ECHO_ONE])
    host.await_log("new", "listening")
    host.podman_run("-d", "--name=client", command=[*PYTHON, ASK])
    host.await_log("client", "first")
    print("registered:", host.vms())
    if not CONTROL:
        run("podman", "stop", "--time=0", "old")
    time.sleep(2)
    (host.shared / "go").touch()
    host.await_log("client", "second")
    answer = host.logs("client").splitlines()[-1]
    print("expected: second: b'two'\ncame:    ", answer)
    return answer == "second: b'two'"


main(case)
