#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how a service or its agent starts and stops, which needs no ring.
# Needs: installed
"""A service with StandardOutput=truncate:FILE gets the drop-in. Once the service has ended, with success,
the file is empty. systemd opens the file anew for each command, and the drop-in has one after the stop.

`control` leaves the drop-in out.
"""

from rig.box import CONTROL, Systemd, main


def case(host):
    machine = Systemd(host)
    unit = "[Service]\nType=oneshot\nExecStart=/usr/bin/echo the report\nStandardOutput=truncate:/report\n"
    machine.add_service("report", unit, drop_in=not CONTROL)
    machine.shell("systemctl start nearwire; systemctl start report")
    came = (machine.root / "report").read_text()
    print(f"expected: 'the report\\n'\ncame:     {came!r}")
    return came == "the report\n"


main(case)
