#!/usr/bin/python3
# Status: open
# Fault: Behind a packet rewriter that conntrack does not know, and that adds bytes to a stream, a ring can overtake bytes that are still on their way over TCP. They must be exactly as many as were added, and the reader must not have caught up since.
# Harm: bytes
# Rank: 79
# Why: The two ends' counts are then equal, and neither kernel shows that anything is amiss.
"""A relay in the host joins two VMs' links. It turns "head" into "head+add", and shifts the later sequence numbers.

The writer sends "head" and "neck" by TCP, as a spill would, and the relay delays "neck". The reader takes eight bytes,
so the counts meet and the ring opens. The writer then sends "body". In the control the relay only delays.
"""

import select
import socket
import struct
import threading

from rig.commands import expect
from rig.own_host import CONTROL, add_vm, hear, on_a_host_of_its_own, run, start, start_agent, tell
from rig.roles import accepted, connected, verdict, wait_to_be_told
from rig.verdict import PLAIN

ADDED = b"" if CONTROL else b"+add"
EVERY_PROTOCOL, PORT = 3, 7000


def checksum(data):
    return (-int.from_bytes(data + bytes(len(data) % 2), "big") % 0xFFFF).to_bytes(2, "big")


class Relay:
    def __init__(self, *links):
        self.place, self.delays = None, True
        self.ends = [socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0) for _ in links]
        for end, link in zip(self.ends, links):
            run("ip", "link", "set", link, "nomaster")
            end.bind((link, EVERY_PROTOCOL))
        threading.Thread(target=self.carry, daemon=True).start()

    def carry(self):
        while True:
            for end in select.select(self.ends, [], [])[0]:
                frame = end.recv(65536)
                if frame[12:14] == b"\x08\0" and frame[23] == socket.IPPROTO_TCP:
                    frame = frame[:14] + self.rewritten(bytearray(frame[14:]))
                if not (self.delays and b"neck" in frame):
                    self.ends[1 - self.ends.index(end)].send(frame)

    def is_past(self, number):
        return self.place is not None and (number - self.place) % 2**32 < 2**31

    def rewritten(self, packet):
        target, sequence, acknowledged = struct.unpack_from("!HII", packet, 22)
        if target != PORT:
            acknowledged -= len(ADDED) * self.is_past(acknowledged)
        elif (at := packet.find(b"head", payload := 20 + packet[32] // 16 * 4)) >= 0:
            self.place = sequence + at + 4 - payload
            packet[at + 4 : at + 4] = ADDED
        else:
            sequence += len(ADDED) * self.is_past(sequence)
        struct.pack_into("!H", packet, 2, len(packet))
        struct.pack_into("!II", packet, 24, sequence % 2**32, acknowledged % 2**32)
        packet[10:12] = packet[36:38] = bytes(2)
        packet[10:12] = checksum(packet[:20])
        packet[36:38] = checksum(packet[12:20] + struct.pack("!HH", 6, len(packet) - 20) + packet[20:])
        return bytes(packet)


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
