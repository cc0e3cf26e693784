#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""An agent gets its settings by --set, as the chart's does. `doctor` ignores them. Once the state folder has been
emptied so does the runtime, which then puts containers under Nearwire against `containers.by_default`.

`control` has the settings in the file.
"""

import json
import shutil
from pathlib import Path

from rig.box import CONTROL, NEARWIRE, Process, main, run, until

SETTINGS = ["containers.by_default = false", 'fleet.listen = "127.0.0.1:7946"']


def case(host):
    host.use_podman()
    Path("/etc/nearwire/fleet.key").touch(0o600), Path("/etc/nearwire/fleet.key").write_text("k" * 32)
    Path("/etc/nearwire/agent.toml").write_text("\n".join(SETTINGS * CONTROL))
    agent = Process(NEARWIRE, "agent", *[f"--set={each}" for each in SETTINGS * (not CONTROL)]).expect("agent_ready")
    state = Path("/run/nearwire/agent")
    until((state / "invocation.json").exists, "the agent's files")
    shutil.rmtree(state, ignore_errors=True)
    agent.expect("state_folder_emptied")
    until((state / "invocation.json").exists, "", 5, fatal=False)
    checks = json.loads(run(NEARWIRE, "doctor", "--json", check=False).stdout)["checks"]
    detail = next(each["detail"] for each in checks if each["check"] == "configuration")
    host.podman_run("-d", "--name=plain", command=["sleep", "600"])
    print(f"expected: in a fleet, and no VM\ncame:     {detail}, and {host.vms()}")
    return "in a fleet" in detail and not host.vms()


main(case)
