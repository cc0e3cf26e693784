#!/usr/bin/python3
# Status: fixed
"""An old copy of the state folder, without the link `live`, is put back at a restart. A departed VM returns to rings.

`tenant` has a change of tenant in place of the departure. `control` makes the copy with its link.
"""

import os
import shutil
import sys
import time

from rig.namespaces import CONTROL, back_up, main, until


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    until(lambda: (host.state / "live").is_symlink() and '"db"' in (host.state / "state.json").read_text(), 60, "the export")
    copy = rig.folder / "copy"
    back_up("cp", "-aT", host.state, copy)
    if not CONTROL:
        os.unlink(copy / "live")  # as `rsync -r` leaves it out
    rig.talk(web, db)
    host.wait_for_rings()
    db.add(host, "--tenant", "red") if "tenant" in sys.argv else host.ask("vm", "depart", "db")
    before = host.vms()["db"]
    host.stop()
    shutil.rmtree(host.state)
    copy.rename(host.state)
    host.start()
    time.sleep(4)
    after, on_rings = host.vms()["db"], host.ring_bytes_in(2)
    print(f"expected: db is {before['state']} in the tenant {before['tenant']!r}, and 0 bytes go by rings")
    print(f"came:     db is {after['state']} in the tenant {after['tenant']!r}, and {on_rings} bytes go by rings")
    return on_rings == 0


main(case)
