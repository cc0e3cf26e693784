#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A server with twelve link-local addresses crashes. A client on another host has a connection to each.

Control: it has six.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run, until

ADDRESSES = [f"fe80::{last + 1}" for last in range(6 if CONTROL else 12)]


def case():
    client = Vm("client", Host(1), "10.0.0.1", "fe80::99").add()
    server = Vm("server", Host(2), "10.0.0.2", *ADDRESSES).add()
    server("serve()")
    for address in ADDRESSES:
        need(client(f"dial('{address}', '{address}%eth0', 20)") == "ok", "no connection")
        client(f"block('{address}')")
    time.sleep(3)
    server.crash()

    def resets():
        return client("sum(end[0] == 'ECONNRESET' for end in list(ENDS.values()))")

    until(lambda: resets() == len(ADDRESSES), 10)
    print(f"expected: {len(ADDRESSES)} resets; came: {resets()}")
    return resets() == len(ADDRESSES)


run(case)
