#!/usr/bin/python3
# Status: fixed
# Ringless: It needs channels, which it checks, and no bytes in them.
"""The agent has a low hard limit on open files, and more programs under Nearwire than it has sessions for. A new worker
runs out of files while it looks into them, and ends. So does each after it.

Control: there are four programs.
"""

import time

from rig.namespaces import CONTROL, ECHO, NEARWIRE, main

WRITERS = """
import os, signal, socket, sys, time
for _ in range(int(sys.argv[2])):
    done, finished = os.pipe()
    if os.fork() == 0:
        peer = socket.create_connection((sys.argv[1], 7000))
        for _ in range(100):
            peer.send(b"x"), peer.recv(1), time.sleep(0.0002)
        os.write(finished, b".")
        signal.pause()
    os.read(done, 1), os.close(done), os.close(finished)
print("ready", flush=True)
signal.pause()
"""


def case(rig):
    host = rig.host()
    host.launcher = ["prlimit", "--nofile=256"]
    host.start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    db.python(NEARWIRE, ECHO).said("listening", 10, "the server")
    web.python(NEARWIRE, WRITERS, db.address, 4 if CONTROL else 120).said("ready", 60, "the programs")
    assert host.status()["channels"] > 0
    reload = host.ask("agent", "reload", check=False)
    time.sleep(1)
    failures = host.events("agent_failed")
    print(f"expected: the reload succeeds\ncame:     {reload.returncode} {failures[:1]}")
    return reload.returncode == 0 and not failures


main(case)
