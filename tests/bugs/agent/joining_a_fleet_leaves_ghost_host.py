#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""Three running hosts with VMs are joined in a fleet as the manual says: write [fleet], and reload. The
fleet then has a fourth host that does not exist, and `doctor` says that its agent does not answer. With the
argument `port`, the fleet's port is changed host by host instead, which leaves three such hosts, even after
restarts in turn. A ghost's pings are answered at once by the pinging host itself. So that host no longer
sees when its link is queued: 100 ordinary uploads into it, with no link cut, make it judge a living host
and reset that one's idle connections.

Control: the hosts are in the fleet from their start, and are reloaded all the same.
"""

import sys
import time

from rig.namespaces import CONTROL, ECHO, NEARWIRE, QUIET, main, sh


SINK = """
import socket, threading
def drain(peer):
    while peer.recv(1 << 16): pass
listener = socket.create_server(("", 7100), backlog=1024)
print("listening", flush=True)
while True: threading.Thread(target=drain, args=(listener.accept()[0],)).start()
"""
UPLOADS = """
import socket, sys, threading
def send(peer):
    peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    while True: peer.send(bytes(1 << 16))
for peer in [socket.create_connection((sys.argv[1], 7100)) for _ in range(100)]:
    threading.Thread(target=send, args=(peer,)).start()
print("sending", flush=True)
"""


def case(rig):
    by_port = sys.argv[1:] == ["port"]
    hosts = [rig.host(f"host{number}", f"10.77.0.{number}") for number in (1, 2, 3)]
    vms = {}
    for number, host in enumerate(hosts, 1):
        if CONTROL or by_port:
            host.join(*[other for other in hosts if other is not host])
        host.start()
        for index, letter in enumerate("abc"):
            vms[f"{letter}{number}"] = rig.vm(f"{letter}{number}", f"10.77.0.{number}{index}")
            vms[f"{letter}{number}"].add(host)
    # The first host and its VMs go behind one uplink.
    switch = rig.namespaces[0]
    link = ["ip", "-n", switch, "link"]
    sh(*link, "add", "br1", "up", "type", "bridge")
    sh(*link, "add", "up0", "up", "master", "br1", "type", "veth", "peer", "up1")
    sh(*link, "set", "up1", "up", "master", "br0")
    for index, name in enumerate(rig.namespaces):
        if name.endswith(("-host1", "-a1", "-b1", "-c1")):
            sh(*link, "set", f"p{index + 1}", "master", "br1")
    time.sleep(2)

    for host in hosts:
        host.join(*[other for other in hosts if other is not host])
        if by_port:
            host.config.write_text(host.config.read_text().replace(":7946", ":7999"))
        host.ask("agent", "reload")
        time.sleep(1)
    time.sleep(5)
    known = [host.status()["fleet"]["known_hosts"] for host in hosts]
    doctor = sh(
        NEARWIRE, "doctor", "--state-dir", hosts[0].state, "--config", hosts[0].config, check=False
    ).stdout

    vms["b3"].python(None, ECHO).said("listening", 10, "the server")
    quiet = vms["b1"].python(NEARWIRE, QUIET, vms["b3"].address)
    quiet.said("connected", 10, "the quiet client")
    vms["a1"].python(None, SINK).said("listening", 10, "the sink")
    queue = ["ip", "netns", "exec", switch, "tc", "qdisc"]
    sh(*queue, "add", "dev", "up1", "root", "tbf", "rate", "5mbit", "burst", "32k", "limit", "1514000")
    uploads = vms["a2"].python(None, UPLOADS, vms["a1"].address)
    uploads.said("sending", 20, "the uploads")
    time.sleep(10)
    uploads.kill()
    sh(*queue, "del", "dev", "up1", "root")
    quiet.tell()
    result = quiet.said("result", 10)
    print("expected: each host knows of 3 hosts, and the idle connection gives b'hello'")
    print(f"came:     they know of {known}, and it gives: {result}")
    print("doctor:  ", *[" ".join(line.split()) for line in doctor.splitlines() if " fleet  " in line])
    return known == [3, 3, 3] and result == "result b'hello'"


main(case)
