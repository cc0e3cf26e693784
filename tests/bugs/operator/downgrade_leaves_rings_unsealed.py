#!/usr/bin/python3
"""The host goes back from 0.3.0 to 0.2.0 (install, then reload). The outgoing worker leaves its channels
open for a successor that can neither adopt nor seal them. From then on no command governs them: `agent
drain` returns while bytes go on over the rings, `status` says that there are none, and `vm depart` fails.

Control: the agent is stopped before 0.2.0 is installed, and started afterwards.
"""

import time

from rig import CONTROL, NEARWIRE, OLD, install, main


def case(rig):
    command = install(NEARWIRE, rig.folder / "usr")
    host = rig.host(command=command).start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    client, _ = rig.talk(web, db, command)
    host.wait_for_rings()

    if CONTROL:
        host.stop()
    install(OLD, rig.folder / "usr")
    host.start() if CONTROL else host.ask(
        "agent", "reload", check=False
    )  # a downgrade's reload may report a failure, and works
    host.ask("agent", "drain")
    time.sleep(2)
    before = db.packets()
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


main(case, needs_old=True)
