#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""The agent runs with --set containers.by_default=false, which is what the chart makes of `settings:
{containers.by_default: false}`. It is accepted, and containers that did not ask are still put under
Nearwire.

`control` puts the setting in the file.
"""

from pathlib import Path

from rig.box import CONTROL, NEARWIRE, Process, main


def case(host):
    host.use_podman()
    if CONTROL:
        Path("/etc/nearwire/agent.toml").write_text("containers.by_default = false\n")
    Process(NEARWIRE, "agent", *["--set=containers.by_default=false"] * (not CONTROL)).expect("agent_ready")
    host.podman_run("-d", "--name=silent", command=["sleep", "100"])
    print("expected: no VM\ncame:    ", host.vms() or "no VM")
    return not host.vms()


main(case)
