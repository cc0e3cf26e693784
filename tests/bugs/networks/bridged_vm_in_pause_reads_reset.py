#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what the agent does for the kernel's connections on such a network, which needs no ring.
"""A paused VM has its address on a bridge over its link. Its peer closes and exits, and it reads a reset for the end of file.

`control`: the server's VM has no --pid.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run


def case():
    one = Host(1)
    client, server = Vm("client", one), Vm("server", one, "10.0.0.2")
    client.sh("ip link add inner0 up type bridge"), client.sh("ip link set eth0 master inner0")
    client.sh("ip addr add 10.0.0.1/24 dev inner0")
    client.sh(f"ip neigh add 10.0.0.2 lladdr {server.mac} dev inner0")  # so that each question reaches the bridge
    server.process = server.program
    client.add(), server.add(pid=not CONTROL)
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')"), time.sleep(1.2), client.plug(False)
    # A listing of all links does not hurry the kernel, which stops the bridge's packets up to 1 s later.
    while "LOWER_UP" in client.sh("ip -o link show type bridge"):
        time.sleep(0.05)
    server.program.kill(), time.sleep(2), client.plug(True)
    end = client("outcome('c', 20)")
    print("expected: EOF; came:", end and end[0])
    return bool(end) and end[0] == "EOF"


run(case)
