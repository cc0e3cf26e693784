#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""The operator saves agent.toml with a mistake. The reload refuses it and keeps the old settings, but each container that
starts now is left out of Nearwire for its whole life. When one is killed, its partner's read never ends.

`control` saves the line without the mistake.
"""

from pathlib import Path

from rig.box import CONTROL, NEARWIRE, main, run
from scenarios.kept_out import hears_of_crash


def case(host):
    host.use_podman()
    host.start_agent()
    Path("/etc/nearwire/agent.toml").write_text('budget = "512MiB"\n' if CONTROL else "budget = 512MiB\n")
    print(run(NEARWIRE, "agent", "reload", check=CONTROL).stderr, end="")
    return hears_of_crash(host)


main(case)
