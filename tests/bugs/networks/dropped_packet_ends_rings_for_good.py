#!/usr/bin/python3
# Status: fixed
"""One segment that meets a full queue in the client's VM keeps its bytes on TCP for good, although the
connection gets a slot when the two VMs meet again.

`control` leaves the queue out.
"""

import socket
import struct

from rig.pair import CONTROL, End, connect, nw, run, warm


def segments_sent(c):
    return struct.unpack_from("I", c.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256), 156)[0]


def send_behind_a_flood(c):
    flood = socket.socket(type=socket.SOCK_DGRAM)
    for _ in range(100):
        flood.sendto(bytes(1400), (c.getpeername()[0], 9))
    c.sendall(bytes(1400))


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    nw("lab", "migrate", "vm1", "host1")
    queue = ["lab", "exec", "--plain", "vm0", "--", "tc", "qdisc"]
    CONTROL or nw(*queue, *"add dev eth0 root tbf rate 1mbit burst 16k limit 30k".split())
    a("send_behind_a_flood(c)")
    b("c.recv(1400, socket.MSG_WAITALL)")
    CONTROL or nw(*queue, *"del dev eth0 root".split())
    nw("lab", "migrate", "vm1", "host0")
    for _ in range(30):
        before = a("segments_sent(c)")
        warm(a, b)
        if (on_tcp := a("segments_sent(c)") - before) == 0:
            break
    print(on_tcp, "of the last 300 requests went over TCP")
    return on_tcp > 0


run(main)
