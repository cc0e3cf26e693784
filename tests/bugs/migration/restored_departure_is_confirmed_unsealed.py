#!/usr/bin/python3
# Status: fixed
"""The agent's records are backed up while two VMs are departed. They stay after all, and talk over rings. The agent is
killed, and started on the backup. It then confirms their next departure, and leaves the rings open.

Control: the backup is made before the departures.
"""

import shutil

from rig.namespaces import CONTROL, main, until


def case(rig):
    host = rig.host()
    host.start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    until((host.state / "live").exists, 10, "the link to the store")
    backup = rig.folder / "records"
    shutil.copy(host.state / "live/records", backup)
    for step in "depart", "arrive":
        host.ask("vm", step, "web"), host.ask("vm", step, "db")
        if step == "depart" and not CONTROL:
            shutil.copy(host.state / "live/records", backup)
    client, _ = rig.talk(web, db)
    host.wait_for_rings()
    host.agent.kill()
    shutil.copy(backup, host.state / "live/records")
    host.start()
    assert CONTROL or host.vms()["db"]["state"] == "departed", "the agent has not taken the backup"
    host.ask("vm", "depart", "db")
    before = db.packets()
    assert client.is_talking()
    packets = db.packets() - before
    print(f"expected: the exchanges go over the network\ncame:     {client.lines[-2:]} in {packets} packets")
    return packets >= int(client.lines[-1].split()[1]) - int(client.lines[-2].split()[1])


main(case)
