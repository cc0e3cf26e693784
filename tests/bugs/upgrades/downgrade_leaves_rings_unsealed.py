#!/usr/bin/python3
# Status: fixed
# Needs: release-0.5.0
"""The host goes back to 0.5.0 (install, then reload). The earlier release must adopt or seal every
channel, so that `agent drain` ends the rings and `vm depart` works.

Control: the agent is stopped by SIGINT, which seals, before 0.5.0 is installed, and started afterwards.
"""

import signal
import time

from rig.namespaces import CONTROL, NEARWIRE, OLD, install, main


def case(rig):
    command = install(NEARWIRE, rig.folder / "usr")
    host = rig.host(command=command).start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    client, _ = rig.talk(web, db, command)
    host.wait_for_rings()

    if CONTROL:
        host.stop(signal.SIGINT)
    install(OLD, rig.folder / "usr")
    host.start() if CONTROL else host.ask(
        "agent", "reload", check=False
    )  # a downgrade's reload may report a failure, and works
    host.ask("agent", "drain")
    time.sleep(2)
    before = db.packets()
    assert client.is_talking()
    first = int(client.lines[-2].split()[1])
    while int(client.lines[-1].split()[1]) - first < 100:
        assert client.is_talking()
    packets = db.packets() - before
    status = host.status()
    depart = host.ask("vm", "depart", "db", check=False)
    print("expected: after the drain, the exchanges go over the network; depart succeeds")
    print(
        f"came:     {client.lines[-2:]} in {packets} packets, while {status['version']} says drained: "
        f"{status['drained']}, connections on rings: {status['totals']['shm_connections']}"
    )
    print(f"          depart: {depart.returncode} {depart.stderr.strip()}")
    return packets > 50 and depart.returncode == 0


main(case)
