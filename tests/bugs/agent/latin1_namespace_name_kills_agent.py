#!/usr/bin/python3
# Status: fixed
"""With discovery on, somebody makes a namespace whose name is not UTF-8 (Latin-1 "cafe" with an accent).
The log says that it was skipped. From then on `vm add` and `agent drain` fail with "bad request", the next
`vm depart` of any VM kills the worker, and each new worker dies as it starts, 15 times a second, while that
namespace exists.

Control: the same name in UTF-8.
"""

import os

from scenarios import discovered
from rig.namespaces import CONTROL, main


def case(rig):
    host = rig.host()
    folder = discovered.enable(rig, host)
    host.start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    rig.talk(web, db)
    host.wait_for_rings()
    name = os.fsdecode("caf\xe9".encode("utf-8" if CONTROL else "latin-1"))
    discovered.mount(rig, folder, rig.vm("other", "10.77.0.13"), name)
    results = [
        host.ask(*words, check=False) for words in (("agent", "drain"), ("vm", "depart", "db"), ("status",))
    ]
    print("expected: drain, depart and status succeed")
    print(
        "came:    ",
        [each.stderr.strip() or "ok" for each in results],
        len(host.events("worker_ended")),
        "workers died",
    )
    return all(each.returncode == 0 for each in results)


main(case)
