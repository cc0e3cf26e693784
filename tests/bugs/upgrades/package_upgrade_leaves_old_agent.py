#!/usr/bin/python3
# Status: fixed
# Ringless: It checks which agent runs after an upgrade.
# Needs: release-0.5.0
"""Upgrading the package from 0.5.0 on a host with the default configuration must upgrade the agent.
dpkg replaces the unedited /etc/nearwire/agent.toml with this release's, which has settings that the running
agent lacks. If that refused the postinst's reload, every program that is then restarted would stay on TCP.
This script does what dpkg and the postinst do: it replaces the programs and the file, and reloads.

Control: the old file is kept, as when the operator has edited it.
"""

import os
import time
from pathlib import Path

from rig.namespaces import CONTROL, NEARWIRE, OLD, NotSetUp, install, main


def shipped_file():
    prefix = Path(NEARWIRE).resolve().parents[1]
    for path in prefix / "share/nearwire/agent.toml", prefix.parent / "src/agent/agent.toml":
        if path.exists():
            return path.read_text()
    raise NotSetUp("the shipped agent.toml was not found")


def case(rig):
    command = install(OLD, rig.folder / "usr")
    host = rig.host(command=command).start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    for vm in web, db:
        vm.add(host, "--address", vm.address)

    install(NEARWIRE, rig.folder / "usr")
    if not CONTROL:
        host.config.write_text(shipped_file())
    reload = host.ask("agent", "reload", check=False)
    client, _ = rig.talk(web, db, command)
    time.sleep(3)
    assert client.is_talking()
    worker = f"/proc/{host.status()['worker_pid']}/exe"
    is_new = os.path.samefile(worker, rig.folder / "usr/lib/nearwire/nearwire")
    on_rings = host.ring_bytes_in(1)
    print("expected: the reload works, the worker is the installed program, and new programs use rings")
    print(f"came:     {reload.returncode} {reload.stderr.strip()[:110]}")
    print(f"          the worker is new: {is_new}, and rings carried {on_rings} bytes in 1 s")
    return is_new and on_rings > 0


main(case)
