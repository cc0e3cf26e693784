#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how a service or its agent starts and stops, which needs no ring.
# Needs: installed
"""The library is deleted between the drop-in's look and the start of a service whose standard error is its client's
connection. The client then receives the linker's complaint.

`control` deletes nothing.
"""

from rig.box import CONTROL, Systemd, main
from scenarios.traffic import SAY_HELLO


def case(host):
    machine = Systemd(host)
    (machine.root / "client.py").write_text(SAY_HELLO)
    (machine.units / "echo.socket").write_text("[Socket]\nListenStream=127.0.0.1:7000\nAccept=yes\n")
    # A mount hides the file as a deletion would, and leaves the installation whole.
    hide = "for file in $(grep -ho '/.*libnearwire.so' /run/nearwire-services/*); do mount --bind /dev/null $file; done"
    (machine.root / "hide").write_text("" if CONTROL else hide)
    unit = "[Service]\nType=oneshot\nExecStart=/bin/sh /hide\nExecStart=/usr/bin/cat\nStandardInput=socket\n"
    machine.add_service("echo@", unit, drop_in=True)
    machine.shell("systemctl start nearwire echo.socket")
    came = machine.shell("/usr/bin/python3 /client.py").stdout.strip()
    print("expected: b'hello\\n'\ncame:    ", came)
    return came == "b'hello\\n'"


main(case)
