#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how a service or its agent starts and stops, which needs no ring.
# Needs: installed
"""A socket-activated service starts a static launcher, which enters a chroot. The drop-in gives the launcher
LD_PRELOAD, so the chroot's linker complains on standard error. It is the same
for a launcher that is named without its folder, even one in `ExecSearchPath`, and for a script of a static shell.

`control` leaves the drop-in out.
"""

import subprocess

from rig.box import CONTROL, Systemd, main
from scenarios.traffic import SAY_HELLO

COMMANDS = "/bin/busybox chroot /jail /bin/cat", "busybox chroot /jail /bin/cat", "/launch", "launch\nExecSearchPath=/srv:/"


def case(host):
    machine = Systemd(host)
    (machine.root / "jail").mkdir()
    copy = "ldd /bin/cat | grep -o '/[^ ]*' | xargs cp --parents -L -t jail /bin/cat"
    subprocess.run(copy, shell=True, check=True, cwd=machine.root)
    (machine.root / "launch").write_text(f"#!/bin/busybox sh\nexec {COMMANDS[0]}\n")
    (machine.root / "launch").chmod(0o755)
    came = []
    for number, command in enumerate(COMMANDS):
        (machine.root / "client.py").write_text(SAY_HELLO)
        (machine.units / f"echo{number}.socket").write_text("[Socket]\nListenStream=127.0.0.1:7000\nAccept=yes\n")
        unit = f"[Service]\nExecStart={command}\nStandardInput=socket\nStandardError=append:/errors\n"
        machine.add_service(f"echo{number}@", unit, drop_in=not CONTROL)
        machine.shell(f"systemctl start nearwire echo{number}.socket")
        came.append(machine.shell(f"/usr/bin/python3 /client.py; cat /errors; systemctl stop echo{number}.socket").stdout.strip())
    print("expected: b'hello\\n', each time\ncame:    ", *came)
    return came == ["b'hello\\n'"] * len(COMMANDS)


main(case)
