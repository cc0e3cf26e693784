#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a command reports, which needs no ring.
"""The host is a VM, and routes 50 MB from another VM to a machine outside. Its own connections carry a few bytes.

Control: nothing is routed.
"""

import time

from rig.namespaces import CONTROL, PYTHON, SEND, SINK, main, sh

OWN_CALLS = """
import socket
listener = socket.create_server(("", 7000), backlog=9)
print("listening", flush=True), input()
"""
CALL = "import socket; socket.create_connection(('10.77.0.20', 7000)).send(b'ping')"


def case(rig):
    host, outside, routed = rig.host().start(), rig.vm("outside", "10.77.0.20"), rig.netns("routed")
    on_host = "nsenter", f"--net={host.netns}"
    sh(*on_host, "ip", "link", "add", "down0", "up", "type", "veth", "peer", "eth0", "netns", routed)
    sh(*on_host, "ip", "address", "add", "10.78.0.1/24", "dev", "down0")
    sh(*on_host, "sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward")
    steps = "address add 10.78.0.2/24 dev eth0\nlink set eth0 up\nroute add default via 10.78.0.1\n"
    sh("ip", "-n", routed, "-batch", "-", input=steps)
    outside.ip("route", "add", "default", "via", host.address)
    host.ask("vm", "add", "host", "--netns", host.netns)
    host.ask("vm", "add", "routed", "--netns", f"/run/netns/{routed}")
    for server in SINK, OWN_CALLS:
        outside.python(None, server).said("listening", 60, "a server")
    host.status()
    if not CONTROL:
        sender = rig.start("ip", "netns", "exec", routed, PYTHON, "-c", SEND, outside.address)
        sender.said("sent", 60, "the bytes")
    for _ in range(5):
        sh(*on_host, PYTHON, "-c", CALL)
    time.sleep(1)
    unseen = host.status()["vm_totals"]["host"]["unseen_tcp_bytes"]
    print(f"expected: under a megabyte unseen for the host\ncame:     {unseen}")
    return unseen < 1_000_000


main(case)
