#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""A VM with many idle programs is removed after a reload, and runs on. The agent keeps a file open for each program, which
no limit counts. After a few such VMs it has no file left, and `vm add` fails.

Control: the programs are not under Nearwire.
"""

import os

from rig.namespaces import CONTROL, ECHO, NEARWIRE, main, sh, until

PROGRAMS = 100
MANY = """
import os, socket, sys, time
done, tell = os.pipe()
for _ in range(int(sys.argv[2])):
    if os.fork() == 0:
        peer = socket.create_connection((sys.argv[1], 7000))
        for _ in range(40):
            peer.send(b"x"), peer.recv(1)
        os.write(tell, b"x")
        time.sleep(600)
    os.read(done, 1)
print("idle", flush=True)
time.sleep(600)
"""


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    db.python(None, ECHO).said("listening", 10, "the server")

    def files():
        return len(os.listdir(f"/proc/{host.status()['worker_pid']}/fd"))

    def has_door():
        return "nearwire" in sh("nsenter", f"--net={web.netns}", "ss", "-xl").stdout

    before = files()
    web.add(host)
    programs = web.python(None if CONTROL else NEARWIRE, MANY, db.address, PROGRAMS)
    programs.said("idle", 60, "the programs")
    kept, doors = [], []
    host.ask("agent", "reload")
    for words in "vm remove web", "agent reload":
        host.ask(*words.split())
        until(lambda: files() - before < PROGRAMS / 2, 3)
        kept.append(files() - before)
        doors.append(has_door())
    print(f"expected: under {PROGRAMS // 2} more files after the removal and after a reload, and no door")
    print(f"came:     {kept} more files, doors {doors}")
    return max(kept) < PROGRAMS / 2 and not any(doors)


main(case)
