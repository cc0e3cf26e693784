#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""A discovered VM is cut off and reported as crashed, and its next run starts on another host. A program in the old
namespace then tries to connect. Discovery takes that for a next run, which claims the address from the real one.
So does a reload.

Control: neither happens.
"""

import time

from scenarios import discovered
from rig.namespaces import CONTROL, main, until


def case(rig):
    one, two = rig.host(), rig.host("host2", "10.77.0.2")
    one.join(two), two.join(one)
    fleet = one.config.read_text()
    old = rig.vm("db", "10.77.0.12")
    discovered.mount(rig, discovered.enable(rig, one), old)
    one.config.write_text(one.config.read_text() + fleet)
    one.start(), two.start()
    until(lambda: "db" in one.vms() and one.status()["fleet"]["reachable_hosts"] == 2, 10, "the fleet")
    old.ip("link", "set", "eth0", "arp", "off")
    one.ask("vm", "remove", "db", "--crashed")
    rig.vm("next", "10.77.0.12").add(two)
    until(lambda: one.status()["fleet"]["addresses"] == 3, 10, "news of the next run and its link's address")
    if not CONTROL:
        old.python(None, "import socket; socket.create_connection(('10.77.0.99', 80), 0.1)").process.wait()
    time.sleep(1)
    came = [list(one.vms())]
    CONTROL or one.ask("agent", "reload")
    came.append(list(one.vms()))
    print(f"expected: no VM on the old host, [[], []]\ncame:     {came}")
    return came == [[], []]


main(case)
