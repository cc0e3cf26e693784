#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how a service or its agent starts and stops, which needs no ring.
# Needs: installed
"""A service with the drop-in has an ExecStartPre of its own, as nginx and sshd do. The operator tightens its SystemCallFilter and restarts it.
The unit's own ExecStartPre runs before the drop-in's `clear`, and so with the last start's LD_PRELOAD and NEARWIRE_SECCOMP_TRIAL=yes. The filter
kills it for Nearwire's calls. `clear` is then never reached, so every later start fails too (K21, K20, P6).

`control` has the filter from the first start.
"""

from rig.box import CONTROL, Systemd, main

UNIT = """[Service]
ExecStartPre=/usr/bin/python3 -S -c "import _socket; _socket.socket()"
ExecStart=/bin/sleep 600
"""
FILTER = "SystemCallFilter=~clone clone3 fork vfork\n"


def case(host):
    machine = Systemd(host)
    machine.add_service("web", UNIT + FILTER * CONTROL, drop_in=True)
    machine.shell("systemctl start web")
    (machine.units / "web.service").write_text(UNIT + FILTER)
    machine.shell("systemctl daemon-reload")
    came = [machine.shell("systemctl restart web", check=False).returncode for _ in range(3)]
    print(machine.shell("journalctl --no-pager -u web | grep -m1 code=", check=False).stdout, end="")
    print("expected: three restarts give [0, 0, 0]\ncame:    ", came)
    return came == [0, 0, 0]


main(case)
