#!/usr/bin/python3
# Status: fixed
# Needs: release-0.5.0
"""After an upgrade from 0.5.0, that release's programs use TCP until they are restarted. `doctor` must name them, and
no program that was started later.

`control` starts all the programs after the upgrade.
"""

import json

from rig.namespaces import ASK, CONTROL, NEARWIRE, OLD, install, main


def case(rig):
    host = rig.host(command=install(OLD, rig.folder / "usr")).start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    if not CONTROL:
        old = rig.talk(web, db, host.command)
        host.wait_for_rings()
    install(NEARWIRE, rig.folder / "usr")
    host.ask("agent", "reload")
    if CONTROL:
        old = ()
        rig.talk(web, db, host.command), host.wait_for_rings()
    later = web.python(host.command, ASK, db.address)
    later.said("connected", 60, "the later client")
    assert later.is_talking()
    checks = json.loads(host.ask("doctor", "--json", check=False).stdout)["checks"]
    came = [(each["outcome"], each["detail"]) for each in checks if each["check"] == "restarts"]
    names = [f"python3 in {vm} (pid {program.pid})" for vm, program in zip(("web", "db"), old)]
    print(f"expected: {names}\ncame:     {came}")
    return [outcome for outcome, detail in came if all(name in detail for name in names)] == ["warning" if old else "ok"]


main(case)
