#!/usr/bin/python3
# Status: fixed
# Needs: release-0.5.0
"""After an upgrade from 0.5.0, a busy program of that release stays on TCP until it is restarted. `ss` must give
`not_under_nearwire`, whose remedy says so, and not `little_traffic`.

`control` starts the programs after the upgrade, and they get rings.
"""

import json

from rig.namespaces import CONTROL, NEARWIRE, OLD, install, main, until


def case(rig):
    def reasons():
        return {each["reason_code"] for each in json.loads(host.ask("ss", "--json").stdout)}

    host = rig.host(command=install(OLD, rig.folder / "usr")).start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    if not CONTROL:
        rig.talk(web, db, host.command), host.wait_for_rings()
    install(NEARWIRE, rig.folder / "usr")
    host.ask("agent", "reload")
    CONTROL and rig.talk(web, db, host.command)
    expected = {"" if CONTROL else "not_under_nearwire"}
    is_right = bool(until(lambda: reasons() == expected, 20))
    print(f"expected: {expected}\ncame:     {reasons()}")
    return is_right


main(case)
