#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how a service or its agent starts and stops, which needs no ring.
# Needs: installed
"""A service under the drop-in runs a command for each connection, as inetd does. Its sandbox hides the library,
and is for ExecStart alone. So the probe passes outside it, and each client reads the linker's complaint.

A third service has such a sandbox that hides nothing, and must keep the library.

`control` gives the sandboxes to all of the services' commands.
"""

import shutil
from pathlib import Path

from rig import box
from rig.box import CONTROL, Systemd, main, until

SANDBOXES = {
    7000: ("RootDirectory=/jail\nBindReadOnlyPaths=/usr\n", "RootDirectoryStartOnly=yes\n"),
    7001: ("InaccessiblePaths=/opt/nearwire\n", "PermissionsStartOnly=yes\n"),
    7002: ("ProtectHome=yes\nProtectSystem=full\nPrivateTmp=yes\n", "PermissionsStartOnly=yes\n"),
}


def answer_and_library(machine, port, sandbox):
    command = f'/usr/bin/socat TCP4-LISTEN:{port},fork "EXEC:/bin/echo hello,nofork,stderr"'
    machine.add_service(f"at{port}", f"[Service]\nExecStart={command}\n{sandbox}", drop_in=True)
    machine.shell(f"systemctl start at{port}")
    answer = until(lambda: machine.shell(f"socat -u TCP4:127.0.0.1:{port} -", check=False).stdout, "an answer")
    maps = machine.shell(f"cat /proc/$(systemctl show --value -p MainPID at{port})/maps").stdout
    return answer, "libnearwire.so" in maps


def case(host):
    prefix, drop_in = Path(box.NEARWIRE).parents[1], Path("/opt/nearwire/share/nearwire/nearwire.conf")
    shutil.copytree(prefix, "/opt/nearwire", symlinks=True)
    drop_in.write_text(drop_in.read_text().replace(str(prefix), "/opt/nearwire"))
    box.NEARWIRE = "/opt/nearwire/bin/nearwire"
    machine = Systemd(host)
    machine.shell("mkdir -p /jail/usr; cd /jail; ln -s usr/lib usr/lib64 usr/bin .")
    came = [
        answer_and_library(machine, port, sandbox + ("" if CONTROL else start_only))
        for port, (sandbox, start_only) in SANDBOXES.items()
    ]
    expected = [("hello\n", False), ("hello\n", False), ("hello\n", True)]
    print(f"expected: {expected}\ncame:     {came}")
    return came == expected


main(case)
