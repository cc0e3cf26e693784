#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A VM crashes and restarts while its host's agent is stopped for 2 s, and its `vm add` waits for the
agent. Idle connections that clients made to the restarted VM meanwhile are reset when the agent returns.

`control`: the agent is not stopped.
"""

import threading
import time

from rig.hosts import CONTROL, Host, Vm, need, run


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    time.sleep(1)
    if not CONTROL:
        two.stop()
    server.crash()
    time.sleep(1)
    server = Vm("server", two, "10.0.0.2", mac=server.mac)
    adding = threading.Thread(target=server.add)  # `vm add` waits up to 10 s for the agent
    adding.start()
    server("serve()")
    need(client("[dial(k, '10.0.0.2') for k in range(10)]") == ["ok"] * 10, "no connections to the new owner")
    time.sleep(1)
    if not CONTROL:
        two.start()
    adding.join()
    time.sleep(2)
    got = client("[talk(k) for k in range(10)]")
    print(f"expected: 10 connections to the living, restarted VM work; came: {got}")
    return got == ["ok"] * 10


run(case)
