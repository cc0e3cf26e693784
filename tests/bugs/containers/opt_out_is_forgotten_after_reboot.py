#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""The agent has `--set containers.by_default=false`. A reboot empties /run, and a container that starts before the agent is
put under Nearwire.

`control` keeps /run.
"""

import shutil
from pathlib import Path

from rig.box import CONTROL, NEARWIRE, Process, main, until
from scenarios.tenants import Steps


def case(host):
    check = Steps()
    host.use_podman()
    for arguments, expected in (["--set=containers.by_default=false"], False), ([], True):
        host.agent = Process(NEARWIRE, "agent", *arguments).expect("agent_ready", 60)
        until(Path("/run/nearwire/agent/invocation.json").exists, "the agent's files")
        until(lambda: any(Path("/var/lib").glob("nearwire/opted-out/*agent")) != expected, "", fatal=False)
        host.stop_agent()
        CONTROL or shutil.rmtree("/run/nearwire")
        files = host.podman_run("--rm", command=["ls", "/dev"]).stdout.split()
        check(f"under Nearwire after {arguments}", "nearwire" in files, expected)
    return check


main(case, seconds=400)
