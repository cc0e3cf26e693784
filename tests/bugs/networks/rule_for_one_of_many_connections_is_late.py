#!/usr/bin/python3
# Status: fixed
"""A VM has 9,000 connections on rings to one port of another, and a rule blocks the last by its own port. That one must not
go on for over a second.

`control`: it has 100.
"""

import json
import time

from rig.hosts import CONTROL, Host, Vm, need, run, until

COUNT = 100 if CONTROL else 9000
ECHO = """
import selectors
def echo_all(listener=socket.create_server(('', 7000), backlog=4096), every=selectors.DefaultSelector()):
    every.register(listener, 1)
    while True:
        for key, _ in every.select():
            every.register(listener.accept()[0], 1) if key.fileobj is listener else key.fileobj.send(key.fileobj.recv(1))
background('s', echo_all)
"""


def case():
    one = Host(1, peers=(), settings=["probe_seconds=0"])
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server(ECHO)
    for keys in range(COUNT - 1), range(COUNT - 1, COUNT):  # The last gets the last slot.
        need(client(f"all(dial(k, '10.0.0.2', 20) == 'ok' for k in {keys})"), "no connections")

        def are_on_rings(keys=keys):
            client(f"all(talk(k, 2) for k in {keys})")
            return json.loads(one.nw("status --json"))["totals"]["shm_connections"] == keys.stop

        need(until(are_on_rings, 60), "the connections are not on rings")
    port = client(f"S[{COUNT - 1}].getsockname()[1]")
    server.sh(f"nft 'table ip wall {{ chain in {{ type filter hook input priority 0; tcp sport {port} drop; }}; }}'")
    time.sleep(1.5)
    said = client(f"talk({COUNT - 1})")
    print("expected: a timeout; came:", said)
    return said != "ok"


run(case)
