#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""A program under Nearwire waits in a blocking `connect` to a VM that crashes. It gets ECONNABORTED, which
is promised only outside Nearwire, and which connect(2) does not list. A non-blocking connect gets
ECONNRESET.

`control`: the connect is non-blocking.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, run, told


def case():
    one = Host(1, peers=())
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server(
        "S['l'] = socket.create_server(('', 7000), backlog=0); S['filler'] = socket.create_connection(('127.0.0.1', 7000))\n"
    )
    client(
        f"background('c', lambda: socket.create_connection(('10.0.0.2', 7000), {10 if CONTROL else None}) and 'connected')"
    )
    time.sleep(0.5)
    crashed = server.crash()
    end = client("outcome('c', 5)")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
