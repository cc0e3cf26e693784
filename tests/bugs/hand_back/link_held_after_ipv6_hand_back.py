#!/usr/bin/python3
# Status: fixed
"""An IPv6 socket that has unread ring bytes and its peer's FIN is passed over a Unix socket. From then on,
as long as the socket is open, its VM's network link cannot be deleted: the kernel waits
("unregister_netdevice: waiting for eth0 to become free"). So `nearwire lab crash` of that VM never returns,
cannot be killed, and leaves the VM's processes frozen.

`control` does not pass the socket. `plain` passes it with no Nearwire. IPv4, or IPv6 with no FIN, is not
affected.
"""

import json
import socket
import subprocess
import sys
import time

from rig.roles import CONTROL, NW, expect, nw, run, start
from rig.warming import rounds_onto_rings


def role(what, *a):
    if what == "writer":
        listener = socket.create_server(("::", 7000), family=socket.AF_INET6)
        print("listening")
        c = listener.accept()[0]
        while c.recv(1) == b"x":
            c.sendall(b"x")
        c.sendall(bytes(30000))
        c.shutdown(socket.SHUT_WR)
        time.sleep(100)
    if what == "reader":
        mine, theirs = socket.socketpair()
        c = socket.create_connection((a[0], 7000))
        for _ in rounds_onto_rings(c, 300):
            c.sendall(b"x")
            c.recv(1)
            time.sleep(0.001)
        c.sendall(b"g")
        time.sleep(0.3)
        if a[1] == "pass":
            socket.send_fds(mine, [b"x"], [c.fileno()])
        print("ready")
        time.sleep(100)


def main():
    plain = sys.argv[1:2] == ["plain"]
    lab = json.loads(nw("lab", "list", "--json"))
    expect(start(1, role, "writer", plain=plain), "listening")
    expect(start(0, role, "reader", lab["vms"][1]["ipv6"], "keep" if CONTROL else "pass", plain=plain), "ready")
    began = time.time()
    crash = subprocess.Popen([NW, "lab", "crash", "vm0"])
    print("expected: `lab crash vm0` returns within a second or so")
    try:
        crash.wait(8)
        print("got: it returned after %.2f s" % (time.time() - began))
        return 2 if crash.returncode else 0
    except subprocess.TimeoutExpired:
        print("got: it is still waiting after 8 s")
    open(lab["cgroup"] + "/vm0/cgroup.kill", "w").write("1")
    began = time.time()
    crash.wait(30)
    print("it returned %.2f s after the socket's holder was killed by hand" % (time.time() - began))
    return 1


run(main, 1, 2)
