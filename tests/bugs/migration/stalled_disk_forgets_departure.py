#!/usr/bin/python3
# Status: fixed
"""The state folder's disk stalls, `vm depart` succeeds, and the supervisor is killed. The next agent has the VM
as present, and puts it back on rings in the middle of its migration. The same then happens to `vm arrive`: the
VM's new rings pass for sealed. A named pipe in the place of the file's draft stands for the stall.

Control: the disk does not stall.
"""

import contextlib
import os

from rig.namespaces import CONTROL, main, sh, until


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    client, _ = rig.talk(web, db)
    host.wait_for_rings()
    draft = host.state / "state.json.new"

    @contextlib.contextmanager
    def stall_and_death():
        until(lambda: CONTROL or sh("mkfifo", draft, check=False).returncode == 0, 10, "the stall")
        yield
        host.agent.kill()
        CONTROL or os.unlink(draft)
        host.start()

    with stall_and_death():
        host.ask("vm", "depart", "db")
    after_depart = host.vms()["db"]["state"]
    host.ask("vm", "depart", "db", "--to", "host2")
    with stall_and_death():
        host.ask("vm", "arrive", "db")
    after_arrive = host.vms()["db"]["state"]
    print("expected: db is departed, and then present")
    print(f"came:     db is {after_depart}, and then {after_arrive}")
    return (after_depart, after_arrive) == ("departed", "present") and client.is_talking()


main(case)
