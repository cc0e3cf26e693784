#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a command reports, which needs no ring.
"""The host is a VM. It sends 50 MB over short loopback connections, and routes one datagram for another VM.

Control: nothing is routed.
"""

import time

from rig.namespaces import CONTROL, PYTHON, main, sh

BULK = """
import socket, threading
listener = socket.create_server(("127.0.0.1", 0))
def drain():
    with listener.accept()[0] as peer:
        while peer.recv(1 << 20): pass
for _ in range(10):
    (reader := threading.Thread(target=drain)).start()
    with socket.create_connection(listener.getsockname()) as peer:
        peer.sendall(bytes(5_000_000))
    reader.join()
"""
DATAGRAM = "import socket; socket.socket(type=socket.SOCK_DGRAM).sendto(b'x', ('10.77.0.20', 9))"


def case(rig):
    host, _, routed = rig.host().start(), rig.vm("outside", "10.77.0.20"), rig.netns("routed")
    on_host = "nsenter", f"--net={host.netns}"
    sh(*on_host, "ip", "link", "add", "down0", "up", "type", "veth", "peer", "eth0", "netns", routed)
    sh(*on_host, "ip", "address", "add", "10.78.0.1/24", "dev", "down0")
    sh(*on_host, "sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward")
    steps = "address add 10.78.0.2/24 dev eth0\nlink set eth0 up\nroute add default via 10.78.0.1\n"
    sh("ip", "-n", routed, "-batch", "-", input=steps)
    host.ask("vm", "add", "host", "--netns", host.netns)
    host.status()
    if not CONTROL:
        sh("ip", "netns", "exec", routed, PYTHON, "-c", DATAGRAM)
    sh(*on_host, PYTHON, "-c", BULK)
    time.sleep(1)
    unseen = host.status()["vm_totals"]["host"]["unseen_tcp_bytes"]
    print(f"expected: about 50000000 unseen bytes\ncame:     {unseen}")
    return unseen > 40_000_000


main(case)
