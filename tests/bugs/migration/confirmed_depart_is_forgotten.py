#!/usr/bin/python3
# Status: fixed
"""`vm depart` succeeds, and then the agent restarts. The new agent has the VM as present and puts it back
on rings, in mid-migration, which the manual says loses a peer's writes. By default the state folder's file
system is full and the restart is orderly. With the argument `kill` there is room, and supervisor and worker
are killed just as the answer comes, which shows it in a few tries out of a hundred.

Control: the file system has room, and the restart is orderly.
"""

import json
import socket
import sys
import time

from rig.namespaces import CONTROL, main, sh


def case(rig):
    by_kill = sys.argv[1:] == ["kill"]
    host = rig.host()
    disk = host.keep_state_on_disk("4m")
    host.start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    rig.talk(web, db)
    host.wait_for_rings()
    if not CONTROL and not by_kill:
        sh("dd", "if=/dev/zero", f"of={disk}/other", "bs=4k", check=False)

    end, tries = time.monotonic() + 80, 0
    while True:
        tries += 1
        with socket.socket(socket.AF_UNIX) as agent:
            agent.connect(str(host.state / "control.sock"))
            agent.sendall(b'{"version": 1, "command": "depart", "name": "db"}\n')
            answer = agent.recv(1000)
            host.agent.kill() if by_kill else (time.sleep(1), host.stop())
        if "error" in json.loads(answer):
            print("depart was refused, which is safe:", answer)
            return True
        host.start()
        state = host.vms()["db"]["state"]
        if not by_kill or state != "departed" or time.monotonic() > end:
            break
        host.ask("vm", "arrive", "db")
        time.sleep(0.1)
    host.ring_bytes_in(3)
    on_rings = host.ring_bytes_in(3)
    print("expected: db is departed, and rings carry 0 bytes")
    print(f"came:     in try {tries}, db is {state}, and rings carry {on_rings} bytes in 3 s")
    return state == "departed" and on_rings == 0


main(case)
