#!/usr/bin/python3
# Status: open
# Fault: If a VM's tenant is taken away while its host has gone back to 0.5.0, the next upgrade revives the old declaration, and the VM joins that tenant at its next start.
# Harm: operations
# Rank: 58
# Needs: release-0.5.0
"""`web` is red. The host goes back to 0.5.0, where the operator takes `web` out of red. The host is upgraded again, and `web`
crashes and starts in a new namespace. It must not share memory with red.

`control` starts with 0.5.0.
"""

import time

from rig.namespaces import CONTROL, NEARWIRE, OLD, install, main, until


def case(rig):
    def change_to(release):
        host.ask("agent", "drain")
        install(release, rig.folder / "usr")
        host.ask("agent", "reload"), host.ask("agent", "undrain")

    host = rig.host(command=install(OLD if CONTROL else NEARWIRE, rig.folder / "usr")).start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    if not CONTROL:
        host.ask("tenant", "set", "vm/web", "red")
        web.add(host)
        change_to(OLD)
    web.add(host, "--tenant", "red"), db.add(host, "--tenant", "red")
    web.add(host, "--tenant", "")
    change_to(NEARWIRE)

    host.ask("vm", "remove", "web", "--crashed")
    restarted = rig.vm("restarted", "10.77.0.13")
    host.ask("vm", "add", "web", "--netns", restarted.netns)
    rig.talk(restarted, db)
    shares = until(lambda: time.sleep(0.2) or host.ring_bytes() > 0, 5)
    tenant = host.vms()["web"]["tenant"]
    print(f"expected: web is not red, and has no rings to db\ncame:     web is {tenant!r}, and has rings: {shares}")
    return tenant != "red" and not shares


main(case)
