#!/usr/bin/python3
"""A host is upgraded from 0.2.0 as documented (install, then reload), and `status` says 0.3.0. The operator
then writes a setting of 0.3.0, such as `homes = false` or `fleet.partition_ms`, and runs `nearwire agent
reload`. The command does not return, and the setting is not taken up.

Control: the agent is restarted after the upgrade.
"""

import json
import socket

from rig import CONTROL, NEARWIRE, OLD, install, main


def settings_of(host):
    with socket.socket(socket.AF_UNIX) as agent:
        agent.connect(str(host.state / "control.sock"))
        agent.sendall(b'{"version": 1, "command": "settings"}\n')
        return json.loads(agent.makefile().readline())["result"]


def case(rig):
    host = rig.host(command=install(OLD, rig.folder / "usr")).start()
    install(NEARWIRE, rig.folder / "usr")
    host.ask("agent", "reload")
    if CONTROL:
        host.stop(), host.start()
    print("the agent's version is", host.status()["version"])
    host.config.write_text("homes = false\n[fleet]\npartition_ms = 60000\n")
    reload = host.ask("agent", "reload", check=False, timeout=30)
    settings = settings_of(host)
    came = settings["homes"], settings["fleet_partition_ms"]
    print("expected: the reload ends with 0, and homes and partition_ms are (False, '60000')")
    print(f"came:     {reload.returncode} {reload.stderr.strip()}, and they are {came}")
    print(*host.events("reload_refused"), sep="\n")
    return reload.returncode == 0 and came == (False, "60000")


main(case, needs_old=True)
