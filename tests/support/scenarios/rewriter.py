"""A relay in the host that joins two VMs' links. It turns "head" into "head+add", shifts the later sequence numbers,
and delays "neck". In the control it only delays."""

import errno
import fcntl
import select
import socket
import struct
import sys
import termios
import threading

from rig.commands import expect, hear, nw, run, tell, until
from rig.own_host import add_vm, start
from rig.roles import accepted, connected
from rig.verdict import CONTROL, PLAIN, need

ADDED = b"" if CONTROL else b"+add"
EVERY_PROTOCOL, PORT = 3, 7000


def checksum(data):
    return (-int.from_bytes(data + bytes(len(data) % 2), "big") % 0xFFFF).to_bytes(2, "big")


class Relay:
    def __init__(self, *links):
        self.place, self.delays, self.delayed = None, True, None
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
                if self.delays and b"neck" in frame and b"head" not in frame:
                    self.delayed = frame
                else:
                    self.ends[1 - self.ends.index(end)].send(frame)

    def acknowledge_delayed(self):
        """In the reader's name. The writer's link is the first."""
        frame = self.delayed
        sequence, acknowledged = struct.unpack_from("!II", frame, 38)
        end = (sequence + len(frame) - 34 - frame[46] // 16 * 4) % 2**32
        addresses, ports = frame[30:34] + frame[26:30], frame[36:38] + frame[34:36]
        packet = frame[14:26] + addresses + ports + struct.pack("!IIBBHI", acknowledged, end, 80, 16, 500, 0)
        self.ends[0].send(frame[6:12] + frame[:6] + frame[12:14] + self.rewritten(bytearray(packet)))

    def deliver_delayed(self):
        self.delays = False
        self.ends[1].send(self.delayed)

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


def end(is_writer):
    """Answers each line with its value."""
    s = connected("10.9.0.2", PORT) if is_writer else accepted(PORT)
    print("ready")
    for line in sys.stdin:
        try:
            print(eval(line, {"s": s, "socket": socket, "fcntl": fcntl, "termios": termios}))
        except OSError as error:
            print(errno.errorcode[error.errno])


class Stream:
    """The writer has sent "head" and "neck" by TCP, and the reader has taken all that has come. So their counts meet."""

    def __init__(self, name):
        self.names = writer, reader = "w" + name, "r" + name
        add_vm(writer, "10.9.0.1/24", options=["--tenant", name]), add_vm(reader, "10.9.0.2/24", options=["--tenant", name])
        self.relay = Relay("v" + writer, "v" + reader)
        self.reader = start(reader, end, False, plain=PLAIN)
        expect(self.reader, "listening")
        self.writer = start(writer, end, True, plain=PLAIN)
        expect(self.writer, "ready"), expect(self.reader, "ready")
        need(PLAIN or "shm" in nw("ss", writer).split(), "the connection is not on rings")
        ask(self.writer, "s.sendto(b'head', s.getpeername()), s.sendto(b'neck', s.getpeername())")
        until(lambda: self.relay.delayed, 30, "the second segment")
        self.read(4 + len(ADDED))

    def read(self, count):
        return ask(self.reader, f"s.recv({count}, socket.MSG_WAITALL).decode()")

    def deliver(self):
        def has_arrived():
            return run("ss", "-N", self.names[1], "-Htn", "state", "connected").stdout.split()[1] != "0"

        self.relay.deliver_delayed()
        until(has_arrived, 30, "the delayed bytes")

    def await_acknowledgement(self):
        until(lambda: ask(self.writer, "any(fcntl.ioctl(s, termios.TIOCOUTQ, bytes(4)))") == "False", 30, "an acknowledgement")


def ask(program, line):
    tell(program, line)
    return hear(program, 60)
