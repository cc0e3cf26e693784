#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a change of the installation does to agents and programs, which needs no ring.
# Needs: release-0.5.0
"""The state folder's disk is full, so its copy of the records is out of date. A VM departs, and the host goes back to
0.5.0 by a reload. That release must know of the departure, or it would put the VM on rings in mid-migration.

`control`: the disk has room.
"""

from rig.namespaces import CONTROL, NEARWIRE, OLD, install, main, sh, until


def case(rig):
    host = rig.host(command=install(NEARWIRE, rig.folder / "usr"))
    disk = host.keep_state_on_disk("1m")
    host.start()
    rig.vm("web", "10.77.0.11").add(host)
    copy = host.state / "state.json"
    until(lambda: copy.exists() and "web" in copy.read_text(), 5, "the copy")
    if not CONTROL:
        sh("dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k", check=False)
    host.ask("vm", "depart", "web")
    install(OLD, rig.folder / "usr")
    host.ask("agent", "reload")
    came = host.vms()["web"]["state"]
    print(f"expected: departed\ncame:     {came}")
    return came == "departed"


main(case)
