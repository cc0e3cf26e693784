#!/usr/bin/python3
# Status: fixed
"""The state folder's disk turns read-only. A container's end then never reaches the agent, and its partner hangs.

`control` leaves the disk writable.
"""

from rig.namespaces import CONTROL, main, sh, until
from scenarios.tenants import Steps, plugin


def case(rig):
    check = Steps()
    host, web, db = rig.host(), rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    disk = host.keep_state_on_disk("4m")
    host.start()
    plugin(host, "ADD", web), plugin(host, "ADD", db)
    client, server = rig.talk(web, db)
    host.wait_for_rings()
    # That is refused while a file is being written.
    CONTROL or until(lambda: sh("mount", "-o", "remount,ro", disk, check=False).returncode == 0, 60, "the remount")
    db.ip("link", "set", "eth0", "down")
    server.kill()
    plugin(host, "DEL", db)
    check("VMs", list(host.vms()), ["web"])
    check("the partner has an error", bool(client.said("error", 20)), True)
    return check


main(case)
