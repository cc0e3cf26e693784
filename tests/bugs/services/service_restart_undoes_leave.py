#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how a service or its agent starts and stops, which needs no ring.
# Needs: installed
"""After `agent leave`, the restart of a service with the drop-in registers the machine again.

`control` does not restart it.
"""

import json

from rig.box import CONTROL, NEARWIRE, Systemd, main, until


def case(host):
    def names():
        return [vm["name"] for vm in json.loads(machine.shell(f"{NEARWIRE} vm list --json").stdout)]

    machine = Systemd(host)
    machine.add_service("web", "[Service]\nExecStart=/bin/sleep 600\n", drop_in=True)
    machine.shell("systemctl start nearwire; systemctl start web")
    until(names, "the machine's registration", 60)
    machine.shell(f"{NEARWIRE} agent leave")
    CONTROL or machine.shell("systemctl restart web")
    print("expected: []\ncame:    ", names())
    return not names()


main(case, seconds=400)
