#!/usr/bin/python3
# Status: fixed
# Ringless: It checks who may use the agent, and how it files their VMs, which needs no ring.
"""Any user can lock the state folder, and the agent then cannot start, or its list of containers, and then no container
starts or ends.

`control` only looks at the folders.
"""

import os

from rig.namespaces import CONTROL, main, sh, until
from scenarios.tenants import Steps, plugin


def case(rig):
    def lockable():
        user = "setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"
        folders = [] if CONTROL else [host.state, host.state / "containers", host.state / "live"]
        return [each.name for each in folders if sh(*user, "flock", "-nE0", each, "true", check=False).returncode == 0]

    check = Steps()
    host = rig.host().start()
    plugin(host, "ADD", rig.vm("db", "10.77.0.12"))
    check("new folders", lockable(), [])
    for folder in host.state, host.state / "containers":
        os.chmod(folder, 0o755)
    host.ask("agent", "reload")
    until(lambda: not lockable(), 20)
    check("an earlier release's", lockable(), [])
    return check


main(case)
