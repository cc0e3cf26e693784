#!/usr/bin/python3
# Status: fixed
"""A repeated `vm add` loses what it does not name, and with it the error at the VM's crash. A discovered VM loses its
tenant, and so does one that is added as JSON. One that is given another tenant loses its --pid and its incarnation.

Control: each `add` names everything.
"""

import time

from scenarios import discovered
from rig.namespaces import CONTROL, main, until


def case(rig):
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    host = rig.host()
    discovered.mount(rig, discovered.enable(rig, host, "blue"), web)
    host.start()
    until(lambda: "web" in host.vms(), 10, "discovery")
    web.add(host, *["--tenant", "blue"] * CONTROL)
    came = {"discovered": host.vms()["web"]["tenant"]}

    anchor = rig.anchor()
    incarnation = db.add(host, "--tenant", "blue", "--pid", anchor.pid)
    host.call("add", name="db", netns=db.netns, addresses=[db.address], **{"tenant": "blue"} if CONTROL else {})
    came["as JSON"] = host.vms()["db"]["tenant"]

    ask, _ = rig.talk(web, db)
    rest = ["--pid", anchor.pid, "--incarnation", incarnation] * CONTROL
    came["incarnations"] = {db.add(host, "--tenant", tenant, *rest) for tenant in ("red", "blue")}
    time.sleep(0.3)
    assert ask.is_talking()
    anchor.kill()
    came["error"] = bool(ask.said("error", 5))
    expected = {"discovered": "blue", "as JSON": "blue", "incarnations": {incarnation}, "error": True}
    print(f"expected: {expected}\ncame:     {came}")
    return came == expected


main(case)
