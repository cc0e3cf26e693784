#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the count of bytes on TCP.
"""`agent reload`, or a killed worker, drops from the totals all TCP bytes between the old worker's last
look and the new worker's first, which can each be 10 s away. Here 200 MiB go over TCP after the reload has
returned, on a connection that stays open and in processes that go on living. `status` never shows them, so
SHARE is 100% where it should be 5%.

`control` leaves the reload out.
"""

import json
import os
import socket
import time

from rig.roles import CONTROL, expect, nw, run, start, tell


def role(what, *a):
    if what == "sink":
        listener = socket.create_server(("", int(a[0])))
        print("listening")
        c = listener.accept()[0]
        while d := c.recv(1 << 20):
            if a[1] == "echo":
                c.sendall(b"x")
    if what == "bulk":
        c = socket.create_connection((a[0], 7001))
        print("connected")
        input()
        for _ in range(200):
            c.sendall(bytes(1 << 20))
        print("sent")
        time.sleep(100)
    if what == "calls":
        c = socket.create_connection((a[0], 7000))
        for i in range(1300):
            c.sendall(bytes(10000 if i >= 300 else 1))
            c.recv(1)
            time.sleep(0.0005)
        print("sent")
        time.sleep(100)


def main():
    to = nw("lab", "addr", "vm1")
    expect(start(1, role, "sink", 7000, "echo"), "listening")
    expect(start(1, role, "sink", 7001, "drop", plain=True), "listening")
    expect(start(0, role, "calls", to), "sent")
    bulk = start(0, role, "bulk", to, plain=True)
    expect(bulk, "connected")
    nw("status")
    if not CONTROL:
        nw("agent", "--state-dir", "/run/nearwire/labs/%s/hosts/host0" % os.environ["NEARWIRE_LAB"], "reload")
    time.sleep(0.5)
    tell(bulk)
    expect(bulk, "sent")
    time.sleep(0.5)
    nw("status")
    time.sleep(1)
    print(nw("status"))
    t = json.loads(nw("status", "--json"))["hosts"][0]["totals"]
    tcp = (t["local_tcp_bytes"] + t["remote_tcp_bytes"] + t["unseen_tcp_bytes"]) / 2**20
    print("expected: 200 MiB of TCP; got: %.1f MiB" % tcp)
    return 0 if tcp > 190 else 1


run(main, 1, 2)
