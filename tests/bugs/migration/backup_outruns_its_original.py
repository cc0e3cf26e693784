#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""After a backup by CRIU alone, a VM writes little for 10 s, and then several windows. The restored backup writes much
at once. Plain TCP would deliver none of that, and no line may come twice.

`control` restores the last dump.
"""

from rig.two_vms import CONTROL
from scenarios.bare_backup import await_, conclude, dump, folder, host, noted, restore, ring_bytes, talk, talk_on_rings

talk_on_rings()
dump(folder / "backup", leave_running=True)
host.nearwire("vm arrive a")
at_backup = int(noted("b.read"))
talk()
await_("a slot", ring_bytes)
await_("short lines", lambda: int(noted("b.read")) > at_backup + 200)
talk_on_rings(wide=True, least=300_000)
dump(folder / "last")
restore(folder / ("last" if CONTROL else "backup"))
talk(wide=True)
conclude(40)  # The partner drops the backup's segments until their timestamps have caught up.
