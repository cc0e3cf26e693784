#!/usr/bin/python3
"""A service that is ordered before network.target, as routing daemons and resolvers are, gets the drop-in. That
orders it after nearwire.service, which is after network.target. systemd breaks the cycle by dropping a job, so when the target that wants
them is started, as at boot, one of the three is left out (K20: the service starts whatever happens; K22).

`control` leaves the drop-in out.
"""

import time

from box import CONTROL, Systemd, main


def case(host):
    machine = Systemd(host)
    unit = "[Unit]\nWants=network.target\nBefore=network.target\n[Service]\nExecStart=/bin/sleep 600\n"
    (machine.units / "boot.target").write_text("[Unit]\nWants=nearwire.service router.service\nAfter=nearwire.service router.service\n")
    machine.add_service("router", unit, drop_in=not CONTROL)
    seen = set()
    for _ in range(10):
        machine.shell("systemctl stop boot.target router nearwire network.target; systemctl daemon-reload; systemctl start boot.target", check=False)
        time.sleep(0.3)
        seen.add(" ".join(machine.shell("systemctl is-active router nearwire network.target", check=False).stdout.split()))
    print(machine.shell("journalctl --no-pager | grep 'deleted to break' | cut -d' ' -f6- | sort | uniq -c", check=False).stdout, end="")
    print("router, nearwire, network.target\nexpected: active active active\ncame:    ", sorted(seen))
    return seen == {"active active active"}


main(case)
