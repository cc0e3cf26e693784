#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""The agent starts while its state folder's disk is full, so it has no file to overwrite in place. `vm depart`
then fails until there is room, although a full disk is promised to hold nothing up.

Control: the disk has room.
"""

from rig.namespaces import CONTROL, main, sh


def case(rig):
    host = rig.host()
    disk = host.keep_state_on_disk("1m")
    if not CONTROL:
        sh("dd", "if=/dev/zero", f"of={disk}/other", "bs=4k", check=False)
    host.start()
    rig.vm("db", "10.77.0.12").add(host)
    depart = host.ask("vm", "depart", "db", check=False)
    host.agent.kill()
    states = [vm["state"] for vm in host.start().vms().values()]
    (disk / "other").unlink(missing_ok=True)
    host.stop()
    print("expected: depart succeeds, and the next agent knows of it")
    print(f"came:     {depart.returncode} {depart.stderr.strip()}, and {states}")
    return depart.returncode == 0 and states == ["departed"]


main(case)
