#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""`vm add` for a VM's next run is refused, since its namespace is another agent's. The running VM has been removed all the
same.

`control` gives the refused VM another name.
"""

from rig.namespaces import CONTROL, main, need


def case(rig):
    host, other = rig.host().start(), rig.host("host2", "10.77.0.2").start()
    db, taken = rig.vm("db", "10.77.0.12"), rig.vm("taken", "10.77.0.13")
    db.add(host), taken.add(other)
    done = host.ask("vm", "add", "next" if CONTROL else "db", "--netns", taken.netns, check=False)
    need(done.returncode != 0, "it was not refused")
    print("expected: ['db']\ncame:    ", list(host.vms()))
    return list(host.vms()) == ["db"]


main(case)
