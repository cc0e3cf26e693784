#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a change of the installation does to agents and programs, which needs no ring.
# Needs: release-0.5.0
"""The host goes back to 0.5.0 by a reload. A command that comes between the two workers, as the reload's own does,
waits at the supervisor's socket. The earlier release must answer it.

Control: the same release is installed again.
"""

from rig.namespaces import CONTROL, NEARWIRE, OLD, install, main


def case(rig):
    host = rig.host(command=install(NEARWIRE, rig.folder / "usr")).start()
    install(NEARWIRE if CONTROL else OLD, rig.folder / "usr")
    reload = host.ask("agent", "reload", check=False)
    assert host.status()["restarts"] == 1
    print(f"expected: the reload succeeds\ncame:     {reload.returncode} {reload.stderr.strip()}")
    return reload.returncode == 0


main(case)
