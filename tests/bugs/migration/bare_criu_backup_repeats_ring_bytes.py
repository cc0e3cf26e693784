#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""CRIU alone makes a backup of a VM, which goes on using its rings. The VM is dumped again, and the backup is what
gets restored. Neither stream may then have a gap or a repeat.

`control` restores the last dump. With `older`, the first dump ends the VM too, and is restored twice.
"""

import sys

from rig.two_vms import CONTROL
from scenarios.bare_backup import conclude, dump, folder, host, restore, talk, talk_on_rings

talk_on_rings()
dump(folder / "backup", leave_running="older" not in sys.argv)
restore(folder / "backup") if "older" in sys.argv else host.nearwire("vm arrive a")
talk_on_rings(wide=True)
dump(folder / "last")
restore(folder / ("last" if CONTROL else "backup"))
talk_on_rings(wide=True) if CONTROL else talk()
conclude()
