#!/usr/bin/python3
# Status: fixed
"""NEARWIRE_STATE_DIR names agent A, and the operator runs `nearwire agent drain --state-dir B`. The command
succeeds, but A is drained and B's rings run on. So too `leave` (which removes all of A's VMs), `tcp`,
`budget` and `reload`. `status` and `vm ...` rightly prefer the option.

Control: the variable is not set.
"""

import subprocess

from rig.namespaces import CLEAN, CONTROL, NEARWIRE, main


def case(rig):
    a, b = rig.host("a", "10.77.0.1").start(), rig.host("b", "10.77.0.2").start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(b), db.add(b)
    rig.talk(web, db)
    b.wait_for_rings()
    subprocess.run(
        [NEARWIRE, "agent", "drain", "--state-dir", b.state],
        check=True,
        env=CLEAN | ({} if CONTROL else {"NEARWIRE_STATE_DIR": str(a.state)}),
    )
    drained = [host.name for host in (a, b) if host.status()["drained"]]
    print("expected: b is drained")
    print(f"came:     {drained} is drained, and b's rings carry {b.ring_bytes_in(1)} bytes in 1 s")
    return drained == ["b"]


main(case)
