#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a change of the installation does to agents and programs, which needs no ring.
# Needs: release-0.5.0
"""A host is upgraded from 0.5.0 as documented (install, then reload), so its supervisor is still the old one.
The operator then writes settings that 0.5.0 refuses, and runs `nearwire agent reload`. The command must
return, and the settings must be taken up.

Control: the agent is restarted after the upgrade.
"""

import json
import socket

from rig.namespaces import CONTROL, NEARWIRE, OLD, install, main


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
    host.config.write_text('restart_seconds = 7\nbudget = "auto"\n[tcp]\nfirst_exchange = true\n')
    reload = host.ask("agent", "reload", check=False, timeout=30)
    settings = settings_of(host)
    came = settings["restart_seconds"], settings["budget"]
    print("expected: the reload ends with 0, and restart_seconds and budget are (7, -1)")
    print(f"came:     {reload.returncode} {reload.stderr.strip()}, and they are {came}")
    print(*host.events("reload_refused"), sep="\n")
    return reload.returncode == 0 and came == (7, -1)


main(case)
