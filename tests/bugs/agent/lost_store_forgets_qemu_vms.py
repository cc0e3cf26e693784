#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""docs/operations.md: if the live state is lost, "a restarted agent reads state.json in its state folder".

`control` keeps the live state.
"""

import shutil

from rig.namespaces import CONTROL, main, until
from scenarios.empty_qemu import Qemu


def case(rig):
    host = rig.host().start()
    rig.vm("web", "10.77.0.11").add(host)
    host.ask("vm", "add", "cache", "--qemu", Qemu(rig, "cache").monitor, "--address", "10.77.0.12")
    host.stop()
    if not CONTROL:
        shutil.rmtree((host.state / "live").resolve())
    host.start()
    until(lambda: len(host.vms()) == 2, 10)
    print("expected: ['cache', 'web']\ncame:    ", sorted(host.vms()))
    return len(host.vms()) == 2


main(case)
