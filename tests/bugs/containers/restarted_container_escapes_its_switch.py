#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""The setting `tcp.vms` names the container db, which is restarted as Docker does it while its sidecar runs on. It comes
back as the VM db-2, although no VM has the name db, and its connections use shared memory.

`control` has no sidecar.
"""

from pathlib import Path

from scenarios import like_docker
from rig.box import CONTROL, PYTHON, main, run, until
from scenarios.traffic import ASK, ECHO


def case(host):
    run("sh", "-ec", like_docker.SWITCH)
    Path("/etc/nearwire/agent.toml").write_text('[tcp]\nvms = ["db"]\n')
    host.start_agent()
    pid = like_docker.start(host, "db", [*PYTHON, ECHO], address="10.9.0.2")
    CONTROL or like_docker.start(host, "sidecar", ["sleep", "600"], beside=pid)
    like_docker.stop("db")
    until(lambda: not host.vms(), "the container's end")
    like_docker.start(host, "db", [*PYTHON, ECHO], address="10.9.0.2")
    like_docker.start(host, "web", [*PYTHON, ASK, "10.9.0.2", "web"], address="10.9.0.1")
    count = host.shared / "web"
    until(lambda: count.exists() and int(count.read_text() or 0) > 300, "the exchanges")
    came = sorted(host.vms()), host.ring_bytes("web")
    print(f"expected: the VMs and their ring bytes are (['db', 'web'], 0)\ncame:     {came}")
    return came == (["db", "web"], 0)


main(case)
