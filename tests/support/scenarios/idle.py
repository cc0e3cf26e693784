"""What `ss` says of a pooled connection that has been on rings, and whose client is between two requests."""

import json

from rig.namespaces import ECHO, NEARWIRE, until

POOLED = """
import select, socket, sys
peer = socket.create_connection((sys.argv[1], 7000))
while not select.select([sys.stdin], [], [], 0.001)[0]:
    peer.send(b"x"), peer.recv(1)
input()
print("idle", flush=True)
input()
peer.send(b"x"), peer.recv(1)
print("idle again", flush=True)
input()
"""


def clients_end(host):
    [end] = json.loads(host.ask("ss", "web", "--json").stdout)
    return end


def start(rig):
    """Returns the host and the client, which makes one more request after a line of input."""
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    db.python(NEARWIRE, ECHO).said("listening", 10, "the server")
    client = web.python(NEARWIRE, POOLED, db.address)
    until(lambda: host.status()["totals"]["shm_connections"] and clients_end(host)["shm_sent"], 15, "rings")
    client.tell()
    client.said("idle", 10, "the client's rest")
    return host, client
