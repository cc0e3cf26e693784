#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""A VM's `--pid` ends, and its next run gets its address. A reload discovers the old namespace again.

`control` has no reload.
"""

from rig.namespaces import CONTROL, main, until
from scenarios import discovered


def case(rig):
    host, db, process = rig.host(), rig.vm("db", "10.77.0.12"), rig.anchor()
    discovered.mount(rig, discovered.enable(rig, host), db)
    host.start()
    db.add(host, "--pid", process.pid)
    process.kill()
    until(lambda: not host.vms(), 60, "its end")
    rig.vm("next", db.address).add(host)
    CONTROL or host.ask("agent", "reload")
    print("expected: ['next']\ncame:    ", list(host.vms()))
    return list(host.vms()) == ["next"]


main(case)
