#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""A program gives a connection on rings to a driver, by a netlink write, a sysfs file or a mount's options. The driver's
first request never reaches the peer, which listens to its ring.

Control: the programs are outside Nearwire.
"""

import subprocess

from rig.two_vms import B, CONTROL, PYTHON, Host, line, sh, verdict

PEER = """import socket
listener = socket.create_server(("", 7000)); print("up")
while True:
    c = listener.accept()[0]
    while (got := c.recv(100)) == b"x": c.send(got)
    print("heard" if got else "closed"); c.close()"""
GIVER = """import ctypes, os, socket, struct, sys, time
def attribute(kind, value): return struct.pack("HH", 4 + len(value), kind) + value + bytes(-len(value) % 4)
def request(link, family, command, body):
    os.write(link.fileno(), struct.pack("IHHIIBBH", 20 + len(body), family, 1, 0, 0, command, 1, 0) + body)
def open_link():  # NBD listens only in the first namespace
    own, enter = os.open("/proc/self/ns/net", 0), ctypes.CDLL(None).setns
    enter(os.open("/proc/1/ns/net", 0), 0); link = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 16); enter(own, 0)
    return link
def chat():
    for _ in range(300): c.send(b"x"); c.recv(1); time.sleep(.002)
way = sys.argv[2]
link = way == "nbd, opened first" and socket.socket(fileno=os.dup2((low := open_link()).fileno(), 300))
if link: low.close()
c = socket.create_connection((sys.argv[1], 7000)); chat()
if way == "usbip":
    print("0", c.fileno(), "1 3", file=open("/sys/devices/platform/vhci_hcd.0/attach", "w"), flush=True)
elif way == "9p":
    ctypes.CDLL(None).mount(b"none", b"/mnt", b"9p", 0, b"trans=fd,rfdno=%d,wfdno=%d" % (c.fileno(), c.fileno()))
else:
    link = link or open_link(); chat()
    request(link, 16, 3, attribute(2, b"nbd" + bytes(1)))
    answer = link.recv(4096); at = answer.index(struct.pack("HH", 6, 1), 20)
    sockets = attribute(0x8007, attribute(0x8001, attribute(1, struct.pack("I", c.fileno()))))
    request(link, struct.unpack_from("H", answer, at + 4)[0], 1, attribute(2, struct.pack("Q", 1 << 20)) + sockets)
    os.read(os.open("/dev/nbd%d" % struct.unpack_from("I", link.recv(4096), 24), os.O_RDONLY), 1)
time.sleep(1000)"""
sh("modprobe -a nbd vhci-hcd 9pnet_fd")
host = Host()
came = {}
for way in "nbd", "nbd, opened first", "usbip", "9p":
    before = host.ring_bytes()
    peer = host.start("b", *PYTHON, PEER, plain=CONTROL)
    assert line(peer) == "up"
    giver = host.start("a", *PYTHON, GIVER, B, way, plain=CONTROL, stderr=subprocess.STDOUT)
    host.children.remove(giver)  # A driver may keep it from ending.
    came[way] = line(peer, 90 if set(came.values()) <= {"heard"} else 20)
    assert came[way] != "closed", giver.stdout.read()
    assert CONTROL or "first" in way or host.ring_bytes() > before, "the connection was not on rings"
    for program in peer, giver:
        program.kill()
    peer.wait()
print("expected: each is heard\ncame:    ", came)
verdict(set(came.values()) == {"heard"})
