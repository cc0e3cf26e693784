#!/usr/bin/python3
# Status: fixed
# Needs: release-0.5.0
"""Release 0.5.0 is installed over this one, and the worker is killed before the reload. Its channels must still
end at `agent drain`, and `vm depart` must work.

Control: the worker is not killed.
"""

import os
import signal

from rig.namespaces import CONTROL, NEARWIRE, OLD, install, main, until


def case(rig):
    command = install(NEARWIRE, rig.folder / "usr")
    host = rig.host(command=command).start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    client, _ = rig.talk(web, db, command)
    host.wait_for_rings()
    worker = host.status()["worker_pid"]

    install(OLD, rig.folder / "usr")
    if not CONTROL:
        os.kill(worker, signal.SIGKILL)
        until(lambda: len(host.events("agent_ready")) == 2, 10, "another worker")
    host.ask("agent", "reload", check=False)  # a downgrade's reload may report a failure, and works
    worker = f"/proc/{host.status()['worker_pid']}/exe"
    assert os.path.samefile(worker, rig.folder / "usr/lib/nearwire/nearwire"), "not the earlier release"
    host.ask("agent", "drain")
    before = db.packets()
    on_tcp = until(lambda: db.packets() > before + 200, 5)
    depart = host.ask("vm", "depart", "db", check=False)
    print("expected: after the drain, the exchanges go over the network; depart succeeds")
    print(f"came:     {db.packets() - before} packets; depart: {depart.returncode} {depart.stderr.strip()}")
    return on_tcp and depart.returncode == 0 and client.is_talking()


main(case)
