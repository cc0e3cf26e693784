#!/usr/bin/python3
# Status: fixed
"""`ss` gives the reason for TCP, and its remedy. This one tells the operator to restart a program that needs nothing.
A VM that arrives is admitted as clean (src/agent/broker/admission.cpp, is_clean in admit_new), so no survey fills
Site::idle_guests, on which Explainer::is_held_by_idle_guest depends.

`control` registers the VMs on the second host by `vm add`.
"""

import json
import time

from rig.namespaces import CONTROL, ECHO, main

CLIENT = """
import socket, sys
from rig.warming import rounds_onto_rings
peer = socket.create_connection((sys.argv[1], 7000))
for _ in rounds_onto_rings(peer, 5000): peer.send(b"x"), peer.recv(1)
print("idle", flush=True)
input()
"""


def case(rig):
    one, two = rig.host("one", "10.77.0.1").start(), rig.host("two", "10.77.0.2").start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    runs = {vm: vm.add(one) for vm in (web, db)}
    db.python(one.command, ECHO).said("listening", 60, "the server")
    web.python(one.command, CLIENT, db.address).said("idle", 60, "the client")
    for vm, run in runs.items():
        one.ask("vm", "depart", vm.name)
        verb = "add" if CONTROL else "arrive"
        two.ask("vm", verb, vm.name, "--netns", vm.netns, "--incarnation", run, "--tenant", "")
        one.ask("vm", "remove", vm.name)
    time.sleep(12)
    reasons = [each["reason_code"] for each in json.loads(two.ask("ss", "--json").stdout)]
    print(f"expected: any reason but not_under_nearwire\ncame:     {reasons}")
    return "not_under_nearwire" not in reasons


main(case)
