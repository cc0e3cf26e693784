#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a change of the installation does to agents and programs, which needs no ring.
# Needs: release-0.5.0
"""The host goes back to 0.5.0 (install, then reload). Installing this release again and running
`nearwire agent reload`, as the package does, must return, and bring the agent up to date.

Control: this release is installed in place of 0.5.0.
"""

import os

from rig.namespaces import CONTROL, NEARWIRE, OLD, install, main


def case(rig):
    host = rig.host(command=install(NEARWIRE, rig.folder / "usr")).start()
    install(NEARWIRE if CONTROL else OLD, rig.folder / "usr")
    host.ask("agent", "reload", check=False)  # a downgrade's reload may report a failure, and works
    install(NEARWIRE, rig.folder / "usr")
    reload = host.ask("agent", "reload", check=False, timeout=30)
    is_new = os.path.samefile(f"/proc/{host.status()['worker_pid']}/exe", rig.folder / "usr/lib/nearwire/nearwire")
    print("expected: the second reload ends with 0, and the worker is the installed program: True")
    print(f"came:     {reload.returncode} {reload.stderr.strip()}, and {is_new}")
    return reload.returncode == 0 and is_new


main(case)
