#!/usr/bin/python3
# Status: fixed
# Needs: release-0.5.0
"""The changelog's steps: drain, install 0.5.0, undrain. The new agent is started after a SIGTERM. A client that runs, but is
idle, must not keep its VM from migrating.

`control` reloads the agent instead.
"""

from rig.namespaces import CONTROL, ECHO, NEARWIRE, OLD, install, main

TALK_THEN_SLEEP = """
import select, socket, sys, time
peer = socket.create_connection((sys.argv[1], 7000))
while not select.select([sys.stdin], [], [], 0.001)[0]:
    peer.send(b"x"), peer.recv(1)
print("idle", flush=True)
while True:
    time.sleep(1)
"""


def case(rig):
    host = rig.host(command=install(NEARWIRE, rig.folder / "usr")).start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    db.python(host.command, ECHO).said("listening", 60, "the server")
    client = web.python(host.command, TALK_THEN_SLEEP, db.address)
    host.wait_for_rings()
    client.tell(), client.said("idle", 60, "the client's sleep")

    host.ask("agent", "drain")
    install(OLD, rig.folder / "usr")
    if CONTROL:
        host.ask("agent", "reload")
    else:
        host.stop(), host.start()
    host.ask("agent", "undrain")
    departure = host.ask("vm", "depart", "web", check=False)
    print(f"expected: the departure succeeds\ncame:     {departure.stderr or 'it does'}")
    return departure.returncode == 0


main(case)
