#!/usr/bin/python3
# Status: fixed
"""With discovery on, a namespace is replaced: the new one is given the address a moment before the old one
is deleted. `vm list` shows the address, and connections use rings. But when the new VM crashes, `vm remove
--crashed` succeeds and resets nothing, so its partner waits for ever.

Control: the old namespace is deleted first.
"""

import time

from scenarios import discovered
from rig.namespaces import CONTROL, ECHO, NEARWIRE, main


CLIENT = """
import socket, sys, time
from rig.warming import rounds_onto_rings
peer = socket.create_connection((sys.argv[1], 7000))
for _ in rounds_onto_rings(peer, 300):
    peer.send(b"x"), peer.recv(1), time.sleep(0.003)
print("waiting", flush=True)
try:
    print("ended", peer.recv(1), flush=True)
except OSError as error:
    print("ended", error, flush=True)
"""


def case(rig):
    host = rig.host()
    folder = discovered.enable(rig, host)
    host.start()
    web, old, db = rig.vm("web", "10.77.0.11"), rig.vm("old", "10.77.0.12"), rig.vm("db", "10.77.0.12")
    old.ip("link", "set", "eth0", "down")
    discovered.mount(rig, folder, web)
    path = discovered.mount(rig, folder, old)
    if CONTROL:
        discovered.unmount(path)
    discovered.mount(rig, folder, db)
    if not CONTROL:
        discovered.unmount(path)
    server = db.python(NEARWIRE, ECHO)
    server.said("listening", 10, "the server")
    client = web.python(NEARWIRE, CLIENT, db.address)
    client.said("waiting", 15, "the exchanges")
    print(
        "db has",
        host.vms()["db"]["addresses"],
        "and rings carried",
        host.status()["totals"]["shm_bytes"],
        "bytes",
    )
    db.ip("link", "set", "eth0", "down")
    server.kill()
    host.ask("vm", "remove", "db", "--crashed")
    began = time.monotonic()
    end = client.said("ended", 10)
    print("expected: a reset within 2 s")
    print(f"came:     {end or 'nothing'} after {time.monotonic() - began:.1f} s")
    return bool(end) and "reset" in end and time.monotonic() - began < 2


main(case)
