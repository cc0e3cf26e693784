#!/usr/bin/python3
# Status: open
# Fault: A dead host's partners get no error while an unknown machine sends from the address of one of its VMs.
# Harm: lookalike
# Rank: 61
# Needs: quiet
"""A host with two VMs crashes. A machine that no agent knows takes one's address, and talks to the partner. That counts
as a sign of the host's life, so the other VM's connection gets no error for as long as the talk lasts.

`control`: it takes an unused address.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, told

TALK = """
def talk_on():
    u = socket.socket(2, 2)
    for _ in range(200): u.sendto(b'x', ('10.0.0.1', 9)), time.sleep(0.02)
background('t', talk_on)
"""


def case():
    one, two = Host(1), Host(2)
    client, standby = Vm("client", one, "10.0.0.1").add(), Vm("standby", one)
    server, other = Vm("server", two, "10.0.0.2").add(), Vm("other", two, "10.0.0.3").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')")
    time.sleep(1)
    standby.gain("10.0.0.4" if CONTROL else "10.0.0.3"), standby(TALK)
    crashed = two.crash(server, other)
    end = client("outcome('c', 15)")
    need(end is not None, "no error came even after the talk")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
