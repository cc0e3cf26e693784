#!/usr/bin/python3
# Status: fixed
# Ringless: The two VMs must stay on TCP.
"""`web` is red when its checkpoint is made. The operator then declares it as blue, and restores it with no `--tenant`.
A checkpoint that disagrees with a later declaration must leave the tenant unknown, or yield. It shares memory with red.
The tenant is in the file that `vm depart` writes, so CRIU is left out.

`control` arrives without `--images`.
"""

import time

from rig.namespaces import CONTROL, main, until


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    for vm in web, db:
        host.ask("tenant", "set", f"vm/{vm.name}", "red")
    db.add(host), web.add(host)
    host.ask("vm", "depart", "web", "--images", rig.folder / "images")
    web.ip("link", "delete", "eth0")
    host.ask("vm", "remove", "web")

    host.ask("tenant", "set", "vm/web", "blue")
    restored = rig.vm("restored", web.address)
    images = [] if CONTROL else ["--images", rig.folder / "images"]
    warning = host.ask("vm", "arrive", "web", "--netns", restored.netns, *images).stderr

    rig.talk(restored, db)
    shares = until(lambda: time.sleep(0.2) or host.ring_bytes() > 0, 5)
    tenant, declarations = host.vms()["web"]["tenant"], host.ask("tenant", "list").stdout
    print(declarations, warning)
    print(f"expected: web is blue or unknown, with no rings to db\ncame:     web is {tenant}, and has rings: {shares}")
    return tenant != "red" and not shares and "blue" in declarations


main(case)
