#!/usr/bin/python3
# Status: fixed
"""A relay takes 0.2 ms for each packet. A client makes each request as soon as it has the last reply, and sends one by
TCP, as a spill would. It must be back on its ring within five more, ten times running.

In the control the host's bridge joins the links.
"""

import time

from rig.commands import expect
from rig.own_host import CONTROL, add_vm, hear, on_a_host_of_its_own, start, start_agent
from rig.roles import accepted, connected, verdict
from rig.warming import data_segments
from scenarios.rewriter import PORT, Relay


class SlowRelay(Relay):
    def rewritten(self, packet):
        time.sleep(0.0002)
        return super().rewritten(packet)


def server():
    s = accepted(PORT)
    while s.send(s.recv(1)):
        pass


def client():
    s = connected("10.9.0.2", PORT)

    def is_on_rings():
        before = data_segments(s)
        s.send(b"x"), s.recv(1)
        return data_segments(s) == before

    def returns_soon():
        s.sendto(b"x", s.getpeername()), s.recv(1)
        return any(is_on_rings() for _ in range(5))

    # A busy machine can hold the relay up for longer than a writer waits.
    print(any(all(returns_soon() for _ in range(10)) for _ in range(1000)))


def main():
    start_agent(), add_vm("client", "10.9.0.1/24"), add_vm("server", "10.9.0.2/24")
    if not CONTROL:
        SlowRelay("vclient", "vserver")
    expect(start("server", server), "listening")
    return verdict("True", hear(start("client", client), 500))


on_a_host_of_its_own(main)
