#!/usr/bin/python3
# Status: open
# Fault: Open vSwitch or tc gives a connection a conntrack helper, on a port that is not that helper's usual one. The connection goes on rings, so the helper misses its bytes. Release 0.5.0 saw a helper in the default zone.
# Harm: results
# Rank: 76
# Why: No ticket shows a helper, and Open vSwitch has no rule in the kernel until the connection's first packet.
# Needs: debian-kernel
"""The server's VM receives through a datapath of Open vSwitch, which gives every TCP connection FTP's helper.

In `control` the server has FTP's own port.
"""

import socket
import struct
import sys

from rig.two_vms import CONTROL, PYTHON, B, Host, line, verdict
from rig.verdict import need

PORT = 21 if CONTROL else 2121
SERVER = f"""import socket
listener = socket.create_server(("", {PORT}))
print("listening")
c = listener.accept()[0]
while c.send(c.recv(1)): pass"""
CLIENT = f"""import socket, time
c = socket.create_connection(("{B}", {PORT}))
data_segments = lambda: c.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[152:]
for _ in range(500):
    before = data_segments()
    c.send(b"x"), c.recv(1), time.sleep(0.01)
    if data_segments() == before: break
print("rings" if data_segments() == before else "TCP")
input()"""


def attribute(kind, value=b""):
    return struct.pack("HH", 4 + len(value), kind) + value + bytes(-len(value) % 4)


def number(kind, value):
    return attribute(kind, struct.pack("I", value))


def ask(family, command, payload):
    """One request by generic netlink. Returns its answer's payload, or nothing for an acknowledgement."""
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 16) as link:
        link.send(struct.pack("IHHIIBBH", 20 + len(payload), family, 5, 0, 0, command, 1, 0) + payload)
        answer = link.recv(1 << 16)
    _, kind, _, _, _, error = struct.unpack_from("IHHIIi", answer)
    need(kind != 2 or error == 0, f"netlink gave {error}")
    return answer[20:]


def create(family, datapath, *attributes):
    """The numbers are those of linux/openvswitch.h."""
    name = attribute(2, family + b"\0")
    [found] = struct.unpack_from("H", ask(0x10, 3, name), len(name) + 4)
    ask(found, 1, struct.pack("i", datapath) + b"".join(attributes))


def make_switch():
    """Joins eth0 to the datapath's own device, which is its port 0."""
    create(b"ovs_datapath", 0, attribute(1, b"switch\0"), number(2, 0))
    datapath = socket.if_nametoindex("switch")
    create(b"ovs_vport", datapath, number(1, 1), number(2, 1), attribute(3, b"eth0\0"), number(5, 0))
    helped = attribute(12, attribute(1) + attribute(5, b"ftp\0"))
    arp = attribute(6, b"\x08\x06") + attribute(13, bytes(24))
    tcp = attribute(6, b"\x08\x00") + attribute(7, struct.pack("8xB3x", socket.IPPROTO_TCP))
    tcp += attribute(9, bytes(4)) + attribute(18, bytes(2))
    by_protocol = attribute(7, struct.pack("8xB3x", 0xFF))
    for port in 0, 1:
        for protocol, narrower, actions in (arp, b"", b""), (tcp, by_protocol, helped):
            mask = attribute(7, number(3, 0xFFFFFFFF) + attribute(6, b"\xff\xff") + narrower)
            key = attribute(1, number(3, port) + attribute(4, bytes(12)) + protocol)
            create(b"ovs_flow", datapath, key, mask, attribute(2, actions + number(1, 1 - port)))


def main():
    host = Host()
    host.inside("b", "modprobe -a openvswitch nf_conntrack_ftp")
    host.inside("b", f"{sys.executable} {sys.argv[0]} switch")
    host.inside("b", f"sh -ec 'ip address flush eth0; ip address add {B}/24 dev switch; ip link set switch up'")
    need(line(host.start("b", *PYTHON, SERVER)) == "listening", "the server is silent")
    print("the connection is on", path := line(host.start("a", *PYTHON, CLIENT), 120))
    need("helper=ftp" in host.inside("b", "conntrack -L") and path in ("rings", "TCP"), "it has no helper")
    verdict(path == "TCP")


make_switch() if "switch" in sys.argv else main()
