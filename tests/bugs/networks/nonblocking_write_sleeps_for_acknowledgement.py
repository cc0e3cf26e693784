#!/usr/bin/python3
# Status: fixed
"""A relay takes 10 ms for each packet, so a client's requests find the last one unacknowledged. It makes them by
non-blocking writes, none of which may sleep.

In the control the host's bridge joins the links.
"""

import resource
import socket
import time

from rig.commands import expect
from rig.own_host import CONTROL, add_vm, hear, on_a_host_of_its_own, start, start_agent
from rig.roles import accepted, connected
from scenarios.rewriter import PORT, Relay


class SlowRelay(Relay):
    def rewritten(self, packet):
        time.sleep(0.01)
        return super().rewritten(packet)


def server():
    s = accepted(PORT)
    while s.send(s.recv(1)):
        pass


def client():
    s = connected("10.9.0.2", PORT)

    def sleeps_of_write():
        before = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
        s.send(b"x", socket.MSG_DONTWAIT)
        after = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
        return s.recv(1) and after - before

    def does_any_sleep():
        s.sendto(b"x", s.getpeername()), s.recv(1)
        return any(sleeps_of_write() > 2 for _ in range(140))

    # A page fault can sleep too.
    print(all(does_any_sleep() for _ in range(3)))


def main():
    start_agent(), add_vm("client", "10.9.0.1/24"), add_vm("server", "10.9.0.2/24")
    if not CONTROL:
        SlowRelay("vclient", "vserver")
    expect(start("server", server), "listening")
    print("a write slept:", came := hear(start("client", client), 500))
    return {"True": 1, "False": 0}[came]


on_a_host_of_its_own(main)
