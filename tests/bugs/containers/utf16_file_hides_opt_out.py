#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""The operator keeps containers out, with an editor that saves UTF-16 or ends lines with CR alone. The file is refused, and
the containers that start now are put under Nearwire with no message.

`control` saves plain UTF-8.
"""

from pathlib import Path

from rig.box import CONTROL, main, run
from scenarios import like_docker

TEXT = "# No container, unless it asks.\n[containers]\nby_default = false\n"
FORMS = {
    "utf-16": TEXT.encode("utf-16"),
    "utf-16-be": TEXT.encode("utf-16-be"),
    "cr": TEXT.replace("\n", "\r").encode(),
}


def case(host):
    run("sh", "-ec", like_docker.SWITCH)
    host.start_agent()
    file = Path("/etc/nearwire/agent.toml")
    for index, (name, form) in enumerate(FORMS.items(), 1):
        file.write_bytes(TEXT.encode() if CONTROL else form)
        like_docker.start(host, name, ["sleep", "600"], address=f"10.9.0.{index}")
    file.unlink()
    like_docker.start(host, "in", ["sleep", "600"], address="10.9.0.9")
    print("expected: ['in']\ncame:    ", names := sorted(host.vms()))
    return names == ["in"]


main(case)
