#!/usr/bin/python3
# Status: fixed
""""A change lasts until it is undone or the machine restarts." With discovery on, `agent leave` lasts only
until the worker is next replaced, by a reload or a crash: every VM is then registered again, and rings
return.

Control: the worker is not killed.
"""

import os
import signal
import time

from rig.namespaces import CONTROL, main


def case(rig):
    host = rig.host()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    folder = rig.folder / "netns"
    folder.mkdir()
    for vm in web, db:
        (folder / vm.name).symlink_to(vm.netns)
    host.config.write_text(f'[discovery]\nenabled = true\nfolder = "{folder}"\n')
    host.start()
    rig.talk(web, db)
    host.wait_for_rings()

    host.ask("agent", "leave")
    assert not host.vms()
    if not CONTROL:
        os.kill(host.status()["worker_pid"], signal.SIGKILL)
    time.sleep(3)
    names, on_rings = sorted(host.vms()), host.ring_bytes_in(3)
    print("expected: no VMs, and 0 bytes on rings")
    print(f"came:     VMs {names}, and {on_rings} bytes on rings in 3 s")
    return not names and on_rings == 0


main(case)
