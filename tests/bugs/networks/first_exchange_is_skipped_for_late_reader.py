#!/usr/bin/python3
# Status: fixed
# Ringless: The setting must keep its one connection off rings.
"""The setting keeps a connection on TCP "until it has carried bytes both ways, or 64 KiB". This one carries 6,000 bytes one way.

`control` has a server that reads from the start.
"""

import json

from rig.namespaces import CONTROL, NEARWIRE, main

READ = """
import socket
listener = socket.create_server(("", 7001))
print("listening", flush=True)
peer = listener.accept()[0]
input()
while peer.recv(1):
    pass
"""
WRITE = """
import socket, sys, time
peer = socket.create_connection((sys.argv[1], 7001))
for part in "first", "second", "third":
    for _ in range(2000):
        peer.send(b"x"), time.sleep(0.001)
    print(part, flush=True)
input()
"""


def case(rig):
    host = rig.host()
    host.config.write_text("[tcp]\nfirst_exchange = true\n")
    host.start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    server = db.python(NEARWIRE, READ)
    server.said("listening", 60, "the server")
    client = web.python(NEARWIRE, WRITE, db.address)
    if not CONTROL:
        client.said("first", 60, "the first writes")
    server.tell()
    client.said("third", 120, "all writes")
    [end] = json.loads(host.ask("ss", "web", "--json").stdout)
    print(f"expected: no byte on rings\ncame:     {end['shm_sent']}")
    return end["shm_sent"] == 0


main(case)
