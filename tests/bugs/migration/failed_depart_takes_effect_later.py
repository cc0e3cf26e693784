#!/usr/bin/python3
# Status: fixed
"""The agent is frozen for 11 s, so `vm depart` fails and the VM stays put, as the manual says ("If it
fails, do not move the VM"). When the agent runs again it obeys the abandoned request. The VM is then
"departed" for good: it never gets rings again, `ss` omits it, and its hand-backs fail
(departed_vm_exec_resets_connection.py).

Control: no `vm depart` during the freeze.
"""

import os
import signal
import time

from rig.namespaces import CONTROL, NotSetUp, main, until


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    rig.talk(web, db)
    host.wait_for_rings()
    pids = host.agent.pid, host.status()["worker_pid"]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    if CONTROL:
        time.sleep(10)
    elif host.ask("vm", "depart", "db", check=False).returncode == 0:
        raise NotSetUp("depart did not fail")
    time.sleep(1)
    for pid in reversed(pids):
        os.kill(pid, signal.SIGCONT)
    time.sleep(2)
    on_rings = until(lambda: host.ring_bytes_in(0.3) > 0, 8)
    state = host.vms()["db"]["state"]
    print("expected: db is present, and on rings")
    print(f"came:     db is {state}, rings: {on_rings}")
    return state == "present" and on_rings


main(case)
