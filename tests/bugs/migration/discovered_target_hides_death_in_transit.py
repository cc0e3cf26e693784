#!/usr/bin/python3
# Status: fixed
"""docs/migration.md restores a VM "in a namespace with the same address", which is connected only
afterwards. Discovery registers that namespace at once as a new run, which takes the address from the departed VM.
Here the restore never comes, and the source is told of the crash as docs/migration.md says (B3, B4).

In `control` the target has no discovery. With `expires` nobody reports the crash, and `--within` runs out.
"""

import sys
import time
from types import SimpleNamespace

from rig.namespaces import CONTROL, main, sh, until
from scenarios import discovered

EXPIRES = "expires" in sys.argv
WITHIN = 5 if EXPIRES else 900


def case(rig):
    one, two = rig.host("one", "10.77.0.1"), rig.host("two", "10.77.0.2")
    folder = discovered.enable(rig, two)
    one.join(two), two.join(one, more="" if CONTROL else two.config.read_text())
    one.start(), two.start()
    until(lambda: one.status()["fleet"]["reachable_hosts"] == 2, 60, "the fleet")
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    anchor = rig.anchor()
    web.add(one), db.add(one, "--pid", anchor.pid)
    ask, echo = rig.talk(web, db)
    one.wait_for_rings()
    one.ask("vm", "depart", "db", "--images", rig.folder / "images", "--within", WITHIN)
    db.ip("link", "set", "eth0", "down")
    anchor.kill(), echo.kill()  # as the dump does

    target = rig.netns("target")
    sh("ip", "-n", target, "link", "add", "eth0", "type", "veth")
    sh("ip", "-n", target, "address", "add", f"{db.address}/24", "dev", "eth0")
    discovered.mount(rig, folder, SimpleNamespace(netns=f"/run/netns/{target}"), "db")
    time.sleep(2)
    if not EXPIRES:
        one.ask("vm", "remove", "db", "--crashed")
    error = ask.said("error", 20)
    print(f"expected: an error\ncame:     {error or 'nothing in 20 s'}")
    return bool(error)


main(case)
