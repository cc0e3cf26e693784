#!/usr/bin/python3
# Status: fixed
"""The state folder's file system is full, so the agent cannot rewrite its files. A VM is restarted and
registered again with its new --pid. Some time later the agent is restarted in good order (`systemctl
restart`). The new agent believes the old files, takes the first run's ended process for a crash that
happens now, resets the healthy connections of the living VM, and drops it from `vm list`. With the argument
`backup`, the old files come from a backup that is restored while the agent is stopped, with the same
result.

Control: the file system has room.
"""

import sys
import time

from rig.namespaces import CONTROL, QUIET, back_up, main, sh


def case(rig):
    from_backup = sys.argv[1:] == ["backup"]
    host = rig.host()
    disk = host.keep_state_on_disk("4m")
    host.start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    first = rig.anchor()
    web.add(host), db.add(host, "--pid", first.pid)
    time.sleep(1)

    if from_backup:
        back_up("tar", "-C", host.state, "-cf", rig.folder / "backup.tar", ".")
    elif not CONTROL:
        sh("dd", "if=/dev/zero", f"of={disk}/other", "bs=4k", check=False)
    host.ask("vm", "remove", "db")
    first.kill()
    time.sleep(2)
    db.add(host, "--pid", rig.anchor().pid)
    client, _ = rig.talk(web, db)
    quiet = web.python(host.command, QUIET, db.address)
    quiet.said("connected", 10, "the quiet client")
    host.wait_for_rings()
    time.sleep(2)

    host.stop()
    if from_backup:
        sh("tar", "-C", host.state, "-xf", rig.folder / "backup.tar")
    host.start()
    time.sleep(3)
    quiet.tell()
    results = client.said("error") or "fine", quiet.said("result", 5), sorted(host.vms())
    print("expected: busy connection: fine; quiet connection: result b'hello'")
    print("came:     busy connection: {}; quiet connection: {}; VMs {}".format(*results))
    print(*host.events("vm_process_ended", "vm_removed"), sep="\n")
    return client.is_talking() and results[1] == "result b'hello'"


main(case)
