#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""A container under Nearwire joins the network of one that is not (--network container:main). Main is
restarted, and gets its address again in a new namespace. When the old sidecar is stopped, as it must be to
rejoin, the agent takes main for dead and resets the healthy connections to it.

`control` leaves the restart out.
"""

import time

from rig.box import CONTROL, PYTHON, main, run
from scenarios.traffic import ASK_TWICE, ECHO_ONE


def case(host):
    host.use_podman()
    host.start_agent()
    host.podman_run(
        "-d", "--name=main", "--ip=10.88.0.10", "--annotation=nearwire/enabled=false", command=[*PYTHON, ECHO_ONE]
    )
    host.podman_run("-d", "--name=sidecar", "--network=container:main", command=["sleep", "1000"])
    if not CONTROL:
        run("podman", "restart", "--time=0", "main")
    host.podman_run("-d", "--name=client", command=[*PYTHON, ASK_TWICE, "10.88.0.10"])
    host.await_log("client", "first")
    print("registered:", host.vms())
    run("podman", "stop", "--time=0", "sidecar")
    time.sleep(2)
    (host.shared / "go").touch()
    host.await_log("client", "second")
    answer = host.logs("client").splitlines()[-1]
    print("expected: second: b'two'\ncame:    ", answer)
    return answer == "second: b'two'"


main(case)
