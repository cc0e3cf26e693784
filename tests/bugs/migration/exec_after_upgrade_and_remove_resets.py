#!/usr/bin/python3
# Status: fixed
# Needs: release-0.5.0
"""A program of 0.5.0 has unread ring bytes. The host is drained and upgraded, the VM is removed, and the program executes another.

Only the agent of 0.5.0 could give those bytes to the next program. CHANGELOG.md says that both ends then get a reset.
No byte may be skipped, and neither end may wait.

`control` starts with this release, and must get every byte.
"""

from rig.commands import until
from rig.namespaces import CONTROL, NEARWIRE, OLD, cat_gets_all, install, main

RESET = "Connection reset by peer"


def case(rig):
    host = rig.host(command=install(NEARWIRE if CONTROL else OLD, rig.folder / "usr")).start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    hold, feed = rig.leave_unread(host, web, db, host.command, "env", "-i", "/bin/cat")
    host.ask("agent", "drain")
    install(NEARWIRE, rig.folder / "usr")
    host.ask("agent", "reload")
    host.ask("agent", "undrain")
    host.ask("vm", "remove", "db")
    if cat_gets_all(hold, feed):
        return True
    return not CONTROL and hold.lines[2:] == [f"/bin/cat: -: {RESET}"] and until(lambda: RESET in "".join(feed.lines), 15)


main(case)
