#!/usr/bin/python3
# Status: fixed
"""Two VMs move to a host with a stateful firewall. Their idle connection goes back on rings there without a packet.
A request goes by ring, and the firewall drops the part of its answer that spills over TCP, until the agent's probe up
to 30 s later. On plain TCP the request would have come first. `control` leaves the firewall out.
"""

import time

from rig.pair import CONTROL, PLAIN, End, NotSetUp, connect, nw, run, warm
from scenarios.walls import ANSWER, ask, dial, wall_in_host


def main():
    client, server = End("vm0"), End("vm1")
    CONTROL or wall_in_host("host1")
    dial(client, server, "vm1")
    connect(client, server, port=7000)
    time.sleep(0.1)
    nw("lab", "migrate", "vm0", "host1"), nw("lab", "migrate", "vm1", "host1")
    for _ in range(50):  # The second connection's traffic gets the two a channel. The first may then take a slot.
        warm(client, server)
        if PLAIN or nw("ss", "vm0").count(" shm ") >= 1:
            break
    else:
        raise NotSetUp("the connections are not on rings")
    ask(client, server, by_ring=False)
    print("the answer was", came := client("answer(5)"))
    return came != ANSWER


run(main)
