#!/usr/bin/python3
# Status: open
# Fault: If a VM dies in a migration while its partner is paused, the partner's error is late.
# Harm: lookalike
# Rank: 41
# Needs: quiet
"""A VM dies in a migration while its partner's link is down, as in a pause. The error waits for that link.

`control`: the link stays up.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, told


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')"), client.plug(CONTROL)
    time.sleep(1)
    two.nw("vm depart server")
    crashed = server.crash()
    time.sleep(2.5)
    client.plug(True)
    end = client("outcome('c', 10)")
    need(end is not None, "no error came at all")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
