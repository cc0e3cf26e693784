#!/usr/bin/python3
# Status: fixed
"""A VM without --pid crashes, and its namespace is cleaned up, while the agent is restarting. The
orchestrator's `vm remove --crashed` waits for the agent, as documented, and succeeds. But nothing is reset,
and the VM's partners wait for ever. With the argument `reload` the agent is never stopped: it is only
reloaded between the namespace's deletion and the report.

Control: the namespace is deleted after the report.
"""

import sys
import time

from rig.namespaces import CONTROL, main, sh


WAIT = """
import socket, sys
from rig.warming import rounds_onto_rings
peer = socket.create_connection((sys.argv[1], 7000))
for _ in rounds_onto_rings(peer, 1000):
    peer.send(b"x"), peer.recv(1)
print("waiting", flush=True)
try:
    print("error", peer.recv(1))
except OSError as error:
    print("error", error)
"""


def case(rig):
    by_reload = sys.argv[1:] == ["reload"]
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    _, server = rig.talk(web, db)
    client = web.python(host.command, WAIT, db.address)
    client.said("waiting", 10, "the client")

    if not by_reload:
        host.stop()
    db.ip("link", "set", "eth0", "down")
    server.kill()
    if not CONTROL:
        sh("ip", "netns", "delete", db.netns.rsplit("/", 1)[1])
    if by_reload:
        host.ask("agent", "reload")
    report = rig.start(host.command, "vm", "remove", "db", "--crashed", "--state-dir", host.state)
    if not by_reload:
        host.start()
    print("vm remove --crashed ends with", report.process.wait(15), *report.lines)
    reported = time.monotonic()
    error = client.said("error", 15)
    print("expected: the client gets an error within 2 s of the report")
    print(f"came:     {error or 'no error'} after {time.monotonic() - reported:.1f} s")
    return bool(error) and time.monotonic() - reported < 2


main(case)
