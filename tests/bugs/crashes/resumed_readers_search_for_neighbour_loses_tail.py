#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A container behind a published port exits, and its kernel delivers 2 MB to a slow reader, which is paused meanwhile. The reader's
kernel asks for its neighbour just before the pause ends, and asks again a good second later. The stream is cut short by then.

`control`: the reader knows its neighbour for good.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, run
from scenarios.ports import WHOLE, deliver_after_exit, publish


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "192.0.2.101").add(OWN), Vm("server", two, "172.17.0.2")
    server.process = server.program
    server.add("--tenant host-other"), publish(two, server)
    # The kernel's timer of one second can be this late.
    client.sh("sysctl -w net.ipv4.neigh.eth0.retrans_time_ms=1080")
    if CONTROL:
        client.sh("ip neighbour add 192.0.2.2 lladdr 02:00:00:00:01:02 dev eth0")
    deliver_after_exit(client, server, "192.0.2.2", 0.06)
    time.sleep(1.5)
    client.plug(False), time.sleep(2)
    client.sh("ip neighbour flush all"), client("socket.socket(2, 2).sendto(b'', ('192.0.2.2', 9))")
    client.plug(True)
    end = client("outcome('c', 30)")
    print(f"expected: {WHOLE}; came:", end and end[0])
    return bool(end) and end[0] == WHOLE


run(case)
