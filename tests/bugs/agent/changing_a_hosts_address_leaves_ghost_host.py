#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""Each host's `fleet.listen` moves to its second address, by a change of the file and a reload. The old addresses stay in the
fleet as hosts, and each host answers the pings to its own ghost. So it no longer sees when its link is queued: 100 ordinary
uploads into it make it judge a living host, and reset an idle connection.

Control: the files are reloaded unchanged.
"""

import time

from rig.namespaces import CONTROL, ECHO, NEARWIRE, QUIET, main, sh, until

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
    hosts = [rig.host(f"host{number}", f"10.77.0.{number}") for number in (1, 2, 3)]
    vms = {}
    for number, host in enumerate(hosts, 1):
        sh("nsenter", f"--net={host.netns}", "ip", "address", "add", f"10.77.0.10{number}/24", "dev", "eth0")
        host.join(*[other for other in hosts if other is not host])
        host.start()
        for index, letter in enumerate("ab"):
            vms[f"{letter}{number}"] = rig.vm(f"{letter}{number}", f"10.77.0.{number}{index}")
            vms[f"{letter}{number}"].add(host)
    # The first host and its VMs go behind one uplink.
    switch = rig.namespaces[0]
    link = ["ip", "-n", switch, "link"]
    sh(*link, "add", "br1", "up", "type", "bridge")
    sh(*link, "add", "up0", "up", "master", "br1", "type", "veth", "peer", "up1")
    sh(*link, "set", "up1", "up", "master", "br0")
    for index, name in enumerate(rig.namespaces):
        if name.endswith(("-host1", "-a1", "-b1")):
            sh(*link, "set", f"p{index + 1}", "master", "br1")
    until(lambda: all(host.status()["fleet"]["reachable_hosts"] == 3 for host in hosts), 10, "the fleet")

    for host in hosts:
        if not CONTROL:
            host.config.write_text(host.config.read_text().replace("10.77.0.", "10.77.0.10"))
        host.ask("agent", "reload")
        time.sleep(1)
    time.sleep(4)
    known = [host.status()["fleet"]["known_hosts"] for host in hosts]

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
    return known == [3, 3, 3] and result == "result b'hello'"


main(case)
