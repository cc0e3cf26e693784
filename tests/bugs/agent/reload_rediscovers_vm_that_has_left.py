#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""A discovered VM migrates as the manual says, and its old namespace has not been deleted yet. A reload of the source's
agent registers that namespace again, which takes the address from the VM on its new host. When that VM crashes, its
partner gets no error.

Control: no reload.
"""

import time

from scenarios import discovered
from rig.namespaces import CONTROL, ECHO, NEARWIRE, main, sh, until

WAIT = """
import socket, sys
peer = socket.create_connection((sys.argv[1], 7000))
peer.send(b"x"), peer.recv(1)
print("connected", flush=True)
try:
    print("ended", peer.recv(1), flush=True)
except OSError as error:
    print("ended", error, flush=True)
"""


def case(rig):
    one, two = rig.host(), rig.host("host2", "10.77.0.2")
    one.join(two), two.join(one)
    fleet = one.config.read_text()
    old, web = rig.vm("old", "10.77.0.12"), rig.vm("web", "10.77.0.11")
    discovered.mount(rig, discovered.enable(rig, one), old, "db")
    one.config.write_text(one.config.read_text() + fleet)
    one.start(), two.start()
    until(lambda: "db" in one.vms() and one.status()["fleet"]["reachable_hosts"] == 2, 10, "the fleet")
    web.add(two)

    incarnation = one.vms()["db"]["incarnation"]
    one.ask("vm", "depart", "db")
    old.ip("link", "set", "eth0", "down")
    new, hypervisor = rig.vm("db", "10.77.0.12"), rig.anchor()
    two.ask("vm", "arrive", "db", "--netns", new.netns, "--incarnation", incarnation, "--pid", hypervisor.pid)
    one.ask("vm", "remove", "db")
    CONTROL or one.ask("agent", "reload")
    at_source = list(one.vms())
    time.sleep(2)

    new.python(None, ECHO).said("listening", 10, "the server")
    partner = web.python(NEARWIRE, WAIT, new.address)
    partner.said("connected", 10, "the partner")
    time.sleep(1)
    sh("ip", "-n", rig.namespaces[0], "link", "set", f"p{len(rig.namespaces)}", "down")
    hypervisor.kill()
    ended = partner.said("ended", 6)
    print("expected: no VM at the source, [], and a reset")
    print(f"came:     {at_source}, and {ended or 'nothing in 6 s'}")
    return not at_source and bool(ended)


main(case)
