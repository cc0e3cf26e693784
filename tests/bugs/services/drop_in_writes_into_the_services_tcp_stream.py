#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how a service or its agent starts and stops, which needs no ring.
# Needs: installed
"""A socket-activated service (Accept=yes, StandardInput=socket, as inetd-style units have) gets the
drop-in. Each client then receives a line with a 16-digit number before the service's own bytes. A service
with StandardOutput=append:FILE gets the same line in its file.

`control` leaves the drop-in out.
"""

from rig.box import CONTROL, Systemd, main
from scenarios.traffic import SAY_HELLO


def case(host):
    machine = Systemd(host)
    (machine.root / "client.py").write_text(SAY_HELLO)
    (machine.units / "echo.socket").write_text("[Socket]\nListenStream=127.0.0.1:7000\nAccept=yes\n")
    machine.add_service(
        "echo@", "[Service]\nExecStart=/usr/bin/cat\nStandardInput=socket\n", drop_in=not CONTROL
    )
    machine.shell("systemctl start nearwire echo.socket")
    came = [machine.shell("/usr/bin/python3 /client.py").stdout.strip() for _ in range(3)]
    print("expected: b'hello\\n', three times\ncame:    ", *came)
    return came == ["b'hello\\n'"] * 3


main(case)
