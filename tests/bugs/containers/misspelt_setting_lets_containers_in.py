#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""The operator keeps containers out, but misspells the setting, so the file is refused. The containers that start now are
put under Nearwire with no message.

`control` spells it right.
"""

from pathlib import Path

from scenarios import like_docker
from rig.box import CONTROL, main, run

MISTAKES = [
    "[containers]\nby-default = false\n",
    "[containers]\n\nenabled = false\n",
    "containers.by_defualt = false\n",
    "[container]\nby_default = false\n",
]


def case(host):
    run("sh", "-ec", like_docker.SWITCH)
    host.start_agent()
    for index, text in enumerate(MISTAKES, 1):
        Path("/etc/nearwire/agent.toml").write_text("[containers]\nby_default = false\n" if CONTROL else text)
        like_docker.start(host, f"out{index}", ["sleep", "600"], address=f"10.9.0.{index}")
    elsewhere = "budget = 512MiB\n[containers]\n#by_default = true\nby_default = true\n\n[tcp]\nvms = []\n"
    Path("/etc/nearwire/agent.toml").write_text(elsewhere)
    like_docker.start(host, "in", ["sleep", "600"], address="10.9.0.9")
    print("expected: ['in']\ncame:    ", names := sorted(host.vms()))
    return names == ["in"]


main(case)
