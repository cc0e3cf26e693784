#!/usr/bin/python3
# Status: fixed
# Runs: 10
"""A relay takes 0.2 ms for each packet. A non-blocking client makes each request as soon as it has the last reply,
and sends one by TCP, as a spill would. Most of the next 100 must go by ring.

In the control the host's bridge joins the links.
"""

import select
import statistics
import time

from rig.commands import expect
from rig.own_host import CONTROL, add_vm, hear, on_a_host_of_its_own, start, start_agent
from rig.roles import accepted, connected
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
    s.setblocking(False)

    def take_reply():
        select.select([s], [], []), s.recv(1)

    def requests_on_tcp():
        time.sleep(0.05)
        s.sendto(b"x", s.getpeername()), take_reply()
        before = data_segments(s)
        for _ in range(100):
            s.send(b"x"), take_reply()
            now = data_segments(s)
            yield now != before
            before = now

    print(statistics.median_low(sum(requests_on_tcp()) for _ in range(21)))


def main():
    start_agent(), add_vm("client", "10.9.0.1/24"), add_vm("server", "10.9.0.2/24")
    if not CONTROL:
        SlowRelay("vclient", "vserver")
    expect(start("server", server), "listening")
    print("requests on TCP, in 100:", count := int(hear(start("client", client), 500)))
    return int(count > 20)


on_a_host_of_its_own(main)
