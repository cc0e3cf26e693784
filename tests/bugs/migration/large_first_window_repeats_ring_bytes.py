#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""After a backup by CRIU alone, a VM writes several windows. The backup is restored where a route lets it send 100
segments with no acknowledgement. Plain TCP would deliver none of them, and no line may come twice.

`control` restores the last dump.
"""

from rig.two_vms import CONTROL
from scenarios.bare_backup import conclude, dump, folder, host, restore, talk, talk_on_rings

talk_on_rings()
dump(folder / "backup", leave_running=True)
host.nearwire("vm arrive a")
host.inside("a", "sh -c 'ip route change $(ip route show scope link) initcwnd 100'")
talk_on_rings(wide=True, least=300_000)
dump(folder / "last")
restore(folder / ("last" if CONTROL else "backup"))
talk(wide=True)
conclude()
