#!/usr/bin/python3
# Status: fixed
"""A discovered VM has departed. A reload is tried with a file that turns discovery off and has a metrics
address that cannot be bound. The command says that the agent "has kept the old" settings. But the VM is now
present again, with a new incarnation, and its connections go back to rings in mid-migration.

Control: the failing file leaves discovery on.
"""

import time

from scenarios import discovered
from rig.namespaces import CONTROL, NotSetUp, main


def case(rig):
    host = rig.host()
    folder = discovered.enable(rig, host)
    host.start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    discovered.mount(rig, folder, web), discovered.mount(rig, folder, db)
    rig.talk(web, db)
    host.wait_for_rings()
    host.ask("vm", "depart", "db")
    good = host.config.read_text()
    for _ in range(1 if CONTROL else 5):  # the failing worker's write races with its exit
        host.config.write_text((good if CONTROL else "") + '[metrics]\nlisten = "10.77.0.99:9740"\n')
        if host.ask("agent", "reload", check=False).returncode == 0:
            raise NotSetUp("the reload did not fail")
        if (state := host.vms()["db"]["state"]) != "departed":
            break
    time.sleep(2)
    on_rings = host.ring_bytes_in(2)
    print("expected: db is departed, and rings carry 0 bytes")
    print(f"came:     db is {state}, and rings carry {on_rings} bytes in 2 s")
    return state == "departed" and on_rings == 0


main(case)
