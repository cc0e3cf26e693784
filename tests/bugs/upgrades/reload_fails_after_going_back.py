#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a change of the installation does to agents and programs, which needs no ring.
# Needs: release-0.5.0
"""After going back to 0.5.0, each further reload must take effect and report no failure.

Control: the agent starts as 0.5.0.
"""

from rig.namespaces import CONTROL, NEARWIRE, OLD, install, main


def case(rig):
    host = rig.host(command=install(OLD if CONTROL else NEARWIRE, rig.folder / "usr")).start()
    install(OLD, rig.folder / "usr")
    came = []
    for text in "", "", "probe_seconds = 45", "":
        host.config.write_text(text)
        came.append((host.ask("agent", "reload", check=False).stderr, host.call("settings")["probe_seconds"]))
    print(f"expected: no complaint, and 30, 30, 45 and 30 s\ncame:     {came}")
    return came == [("", 30), ("", 30), ("", 45), ("", 30)]


main(case)
