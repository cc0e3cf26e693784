#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how a service or its agent starts and stops, which needs no ring.
# Needs: installed
"""A socket-activated service has NoExecPaths and ExecPaths, as in systemd's own example, and Nearwire is
installed outside /usr/lib. The drop-in preloads the library all the same, so the dynamic
linker complains on standard error. PrivateTmp does the same if it hides the installation.

`control` leaves the hardening out.
"""

from rig.box import CONTROL, Systemd, main
from scenarios.traffic import SAY_HELLO


def case(host):
    machine = Systemd(host)
    (machine.root / "client.py").write_text(SAY_HELLO)
    (machine.units / "echo.socket").write_text("[Socket]\nListenStream=127.0.0.1:7000\nAccept=yes\n")
    unit = "[Service]\nExecStart=/usr/bin/cat\nStandardInput=socket\nStandardError=append:/errors\n"
    hardening = "NoExecPaths=/\nExecPaths=/usr/bin/cat /usr/lib /usr/lib64\n"
    machine.add_service("echo@", unit + ("" if CONTROL else hardening), drop_in=True)
    machine.shell("systemctl start nearwire echo.socket")
    came = [machine.shell("/usr/bin/python3 /client.py; cat /errors").stdout.strip() for _ in range(3)]
    print("expected: b'hello\\n', three times\ncame:    ", *came)
    return came == ["b'hello\\n'"] * 3


main(case)
