#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""`doctor` passes a host whose agent has not taken up the file's fleet.listen. And a reload takes up an address that the
host lacks, after which the agent can send nothing, and takes the other hosts for dead.

Control: the agent is reloaded before `doctor`, and the host has the second address too.
"""

import json

from rig.namespaces import CONTROL, main, sh


def case(rig):
    host = rig.host().start()

    def faults():
        doctor = ["doctor", "--json", "--config", host.config, "--state-dir", host.state]
        checks = json.loads(sh("nsenter", f"--net={host.netns}", host.command, *doctor, check=False).stdout)["checks"]
        return [each["check"] for each in checks if each["check"] in ("configuration", "fleet") and each["outcome"] != "ok"]

    host.join()
    if CONTROL:
        host.ask("agent", "reload")
        sh("nsenter", f"--net={host.netns}", "ip", "address", "add", "10.77.0.2/24", "dev", "eth0")
    came = [faults()]
    host.ask("agent", "reload")
    came.append(faults())
    host.address = "10.77.0.2"
    host.join()
    came += [host.ask("agent", "reload", check=False).returncode, faults()]
    expected = [[], [], 0, []] if CONTROL else [["fleet"], [], 1, ["configuration", "fleet"]]
    print(f"expected: {expected}\ncame:     {came}")
    return came == expected


main(case)
