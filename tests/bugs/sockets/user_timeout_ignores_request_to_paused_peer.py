#!/usr/bin/python3
# Status: fixed
"""A client with TCP_USER_TIMEOUT sends one request to a paused VM, and waits for the answer for ever.

One client sets the option while its connection is on TCP, and another on rings. In the control each writes again once
its request is overdue.
"""

from rig.lab import lab
from rig.pair import CONTROL, End, connect, run, warm_onto_rings

SET = "c.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 3000)"


def main():
    early, late, servers = End("vm0"), End("vm0"), [End("vm1"), End("vm1")]
    connect(early, servers[0], rounds=0), early(SET), warm_onto_rings(early, servers[0])
    connect(late, servers[1]), late(SET)
    lab("pause", "vm1")
    for client in (early, late):
        client("c.send(b'request')" + ", time.sleep(0.2), c.send(b'more')" * CONTROL)
        client("answer = background(lambda: c.recv(1))\n0")
    came = [client("answer(18)") for client in (early, late)]
    lab("resume", "vm1")
    print("the reads gave", came)
    # A timeout has the number of the last routing error, if there was one.
    return not set(came) <= {"ETIMEDOUT", "EHOSTUNREACH"}


run(main)
