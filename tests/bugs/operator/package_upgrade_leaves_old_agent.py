#!/usr/bin/python3
"""Upgrading the package from 0.2.0 on a host with the default configuration does not upgrade the agent.
dpkg replaces the unedited /etc/nearwire/agent.toml with 0.3.0's, which spells out `homes`,
`containers.by_default` and `fleet.partition_ms`. The postinst's reload is answered by the running 0.2.0
agent, which refuses those keys. apt reports success, the agent stays at 0.2.0, and every program that is
restarted, as the changelog tells, stays on TCP. This script does what dpkg and the postinst do: it replaces
the programs and the file, and reloads.

Control: the old file is kept, as when the operator has edited it.
"""

import time
from pathlib import Path

from rig import CONTROL, NEARWIRE, OLD, NotSetUp, install, main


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
    version, on_rings = host.status()["version"], host.ring_bytes_in(1)
    print("expected: the reload works, the agent is no longer 0.2.0, and new programs use rings")
    print(f"came:     {reload.returncode} {reload.stderr.strip()[:110]}")
    print(f"          the agent is {version}, and rings carried {on_rings} bytes in 1 s")
    return version != "0.2.0" and on_rings > 0


main(case, needs_old=True)
