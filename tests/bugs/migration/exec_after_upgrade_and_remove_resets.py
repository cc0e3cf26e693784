#!/usr/bin/python3
# Status: fixed
# Needs: release-0.4.0
"""CHANGELOG.md: a program that was started under 0.4.0 keeps its connections. docs/migration-reference.md: after
`remove NAME`, "Connections to it are not reset".

`control` starts with this release.
"""

from rig.namespaces import CONTROL, NEARWIRE, OLD, cat_gets_all, install, main


def case(rig):
    host = rig.host(command=install(NEARWIRE if CONTROL else OLD, rig.folder / "usr")).start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    hold, feed = rig.leave_unread(host, web, db, host.command, "env", "-i", "/bin/cat")
    install(NEARWIRE, rig.folder / "usr")
    host.ask("agent", "reload")
    host.ask("vm", "remove", "db")
    return cat_gets_all(hold, feed)


main(case)
