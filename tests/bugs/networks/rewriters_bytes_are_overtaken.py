#!/usr/bin/python3
# Status: fixed
"""A relay in the host joins two VMs' links. It turns "head" into "head+add", and shifts the later sequence numbers.

The writer sends "head" and "neck" by TCP, as a spill would, and the relay delays "neck". The reader takes eight bytes,
so the counts meet and the ring opens. The writer then sends "body". In the control the relay only delays.
"""

import socket

from rig.commands import expect
from rig.own_host import add_vm, hear, on_a_host_of_its_own, start, start_agent, tell
from rig.roles import accepted, connected, verdict, wait_to_be_told
from rig.verdict import PLAIN
from scenarios.rewriter import ADDED, PORT, Relay


def writer():
    s = connected("10.9.0.2", PORT)
    s.sendto(b"head", s.getpeername()), s.sendto(b"neck", s.getpeername())
    print("sent")
    wait_to_be_told()
    s.send(b"body")
    print("sent")
    wait_to_be_told()


def reader(count):
    s = accepted(PORT)
    wait_to_be_told()
    start_of_stream = s.recv(count, socket.MSG_WAITALL)
    print("read")
    print((start_of_stream + s.recv(8, socket.MSG_WAITALL)).decode())


def main():
    start_agent(), add_vm("writer", "10.9.0.1/24"), add_vm("reader", "10.9.0.2/24")
    relay = Relay("vwriter", "vreader")
    expect(reading := start("reader", reader, 4 + len(ADDED), plain=PLAIN), "listening")
    expect(writing := start("writer", writer, plain=PLAIN), "sent")
    tell(reading), expect(reading, "read")
    tell(writing), expect(writing, "sent")
    relay.delays = False
    return verdict(f"head{ADDED.decode()}neckbody", hear(reading, 60))


on_a_host_of_its_own(main)
