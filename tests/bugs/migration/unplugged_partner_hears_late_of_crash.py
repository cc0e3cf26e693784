#!/usr/bin/python3
# Status: open
# Fault: A migrating VM whose link is down does not learn of its peer's crash until it has a link again.
# Harm: lookalike
# Rank: 34
# Why: It cannot ask whether the dead VM's kernel still has a FIN or bytes to deliver.
"""A VM has departed, and runs on with its link down. Its peer crashes, and no error comes.

`control`: the link stays up.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run, told


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')"), time.sleep(1)
    one.nw("vm depart client")
    if not CONTROL:
        client.sh("ip link set eth0 down")
    crashed = server.crash()
    end = client(f"outcome('c', {30 if CONTROL else 4})")
    print("expected: ECONNRESET, with no arrival; came:", told(end, crashed))
    return bool(end) and end[0] == "ECONNRESET"


run(case)
