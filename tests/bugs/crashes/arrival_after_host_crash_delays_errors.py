#!/usr/bin/python3
# Status: open
# Fault: In a fleet of two, the errors for a host's crash take 11 s if one of its VMs is announced on the other host within a second.
# Harm: lookalike
# Rank: 50
# Why: That VM's packets look like a queue of its old ones, which must cost no connection.
# Tries: 40
"""In a fleet of two, a host dies. 0.6 s later one of its VMs is announced on the other with no departure, as after a
failover, and sends datagrams to a neighbour. The partner of the dead host's other VM is owed its error in 2 s. The bug
makes that 11 s, so the script allows 6 s, which no busy machine needs.

`control`: nothing arrives.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, now, run, told

SEND = """u = socket.socket(2, 2)
def send():
    while True: u.sendto(b'.', ('10.0.0.1', 9)), time.sleep(0.02)
background('u', send)
"""


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    mover = Vm("mover", two, "10.0.0.3").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')"), mover(SEND)
    time.sleep(2)
    crashed = two.crash(server)
    if not CONTROL:
        mover.move_link(one), mover.new_process()
        time.sleep(max(0, crashed + 0.6 - now()))
        mover.arrive()
    end = client("outcome('c', 6)")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return bool(end) and end[0] == "ECONNRESET"


run(case)
