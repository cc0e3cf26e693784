"""A rewriter that conntrack does not know, in the reader's VM: rewriter.py PORT KIND.

It adds b"+add" behind b"head", and shifts later sequence numbers. Unless KIND is `together`, the added bytes
have a segment of their own, which a line on standard input lets go. `withholding` keeps back the
acknowledgement of the writer's last byte until the reader has acknowledged them too.
"""

import select
import socket
import struct
import subprocess
import sys

ADDED, MARK = b"+add", 77
NETLINK_NETFILTER, PACKET, VERDICT, CONFIGURE = 12, 0x300, 0x301, 0x302
port, kind = int(sys.argv[1]), sys.argv[2]
queue = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER)
place: int | None = None
held = b""


def tell(verb: int, attributes: dict[int, bytes]) -> None:
    body = bytes(4)
    for name, value in attributes.items():
        body += struct.pack("HH", 4 + len(value), name) + value + bytes(-len(value) % 4)
    queue.send(struct.pack("IHHII", 16 + len(body), verb, 1, 0, 0) + body)


def hear() -> dict[int, bytes]:
    message, found = queue.recv(1 << 17), {}
    assert struct.unpack_from("H", message, 4)[0] == PACKET, message
    message = message[20:]
    while message:
        size, name = struct.unpack_from("HH", message)
        found[name], message = message[4:size], message[size + -size % 4:]
    return found


def checksum(data: bytes) -> bytes:
    return (-int.from_bytes(data + bytes(len(data) % 2), "big") % 0xFFFF).to_bytes(2, "big")


def finished(packet: bytearray, sequence: int, acknowledged: int) -> bytes:
    struct.pack_into("!H", packet, 2, len(packet))
    struct.pack_into("!II", packet, 24, sequence % 2**32, acknowledged % 2**32)
    packet[10:12] = packet[36:38] = bytes(2)
    packet[10:12] = checksum(packet[:20])
    packet[36:38] = checksum(packet[12:20] + struct.pack("!HH", 6, len(packet) - 20) + packet[20:])
    return bytes(packet)


def rewritten(packet: bytearray) -> bytes:
    global place, held
    target, sequence, acknowledged = struct.unpack_from("!HII", packet, 22)
    if place is None and target == port and packet.endswith(b"head"):
        place = sequence + 4
        held = finished(packet[:-4] + ADDED, place, acknowledged)
        packet += ADDED * (kind == "together")
    elif place is not None and target == port:
        sequence += len(ADDED) * ((sequence - place) % 2**32 < 2**31)
    elif place is not None and (past := (acknowledged - place) % 2**32) < 2**31:
        acknowledged -= len(ADDED) if past >= len(ADDED) else past + (kind == "withholding")
    return finished(packet, sequence, acknowledged)


tell(CONFIGURE, {1: struct.pack("!BxH", 1, socket.AF_INET), 2: struct.pack("!IB", 0xFFFF, 2)})
rules = f"""table ip rewriter{port} {{
  chain i {{ type filter hook input priority 0; tcp dport {port} meta mark != {MARK} queue num 0 bypass; }}
  chain o {{ type filter hook output priority 0; tcp sport {port} queue num 0 bypass; }}
}}"""
subprocess.run(["nft", "-f-"], input=rules, text=True, check=True)
raw = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
raw.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, MARK)
print("ready", flush=True)
while True:
    if queue in select.select([queue, sys.stdin], [], [])[0]:
        heard = hear()
        tell(VERDICT, {2: struct.pack("!I", 1) + heard[1][:4], 10: rewritten(bytearray(heard[10]))})
    elif sys.stdin.readline():
        raw.sendto(held, (socket.inet_ntoa(held[16:20]), 0))
        print("let go", flush=True)
    else:
        break
