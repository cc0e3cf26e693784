#!/usr/bin/python3
"""After going back from 0.3.0 to 0.2.0 (install, then reload), no later reload works. Installing 0.3.0
again and running `nearwire agent reload`, as the package does, never returns, and the agent stays at 0.2.0.

Control: 0.3.0 is installed in place of 0.2.0.
"""

from rig import CONTROL, NEARWIRE, OLD, install, main


def case(rig):
    host = rig.host(command=install(NEARWIRE, rig.folder / "usr")).start()
    install(NEARWIRE if CONTROL else OLD, rig.folder / "usr")
    host.ask("agent", "reload", check=False)  # a downgrade's reload may report a failure, and works
    print("after the first reload, the agent's version is", host.status()["version"])
    install(NEARWIRE, rig.folder / "usr")
    reload = host.ask("agent", "reload", check=False, timeout=30)
    version = host.status()["version"]
    print("expected: the second reload ends with 0, and the version is no longer 0.2.0")
    print(f"came:     {reload.returncode} {reload.stderr.strip()}, and the version is {version}")
    return reload.returncode == 0 and version != "0.2.0"


main(case, needs_old=True)
